# `disk replace`, `rebuild wait` and `check` reported a false success

**Found by** independent testers (models) of the membership and of damaged data.

| Symptom | Cause | Fix |
|---|---|---|
| `disk replace` did nothing for a replacement at a new address. | It took the command for a repetition. | It records the address, and succeeds only if the disk connects. |
| `rebuild wait` succeeded after an abandoned copy. | The source's catch-up replaced its record of the target. | It keeps the target until that is the member. |
| `check` succeeded on a set with bad blocks. | It skips listed blocks. | It reports `bad_block_count`, and exits with 1. |

**Cost.** None.

**Tests.** `ReplacedDiskTest.RepeatedReplacementFollowsTheDiskToAnotherAddress` and `tests/e2e/test_truthful_results.py`.
