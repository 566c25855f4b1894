# `rebuild wait` succeeded after an abandoned copy

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The target of a copy died, and the copy was cancelled. A `rebuild wait` that started afterwards exited with 0, after which the runbook lets the operator remove the member's only disk.

**Cause.** Only a waiting command remembered the copy.

**Fix.** The member's record and status have `has_abandoned_copy`, until the member gets another copy or disk, or the operator runs `disk cancel`. `rebuild wait` fails for it once nothing else is pending.

**Cost.** A field in format version 4. The wait for another member's rebuild also fails until then.

**Test.** `test_rebuild_wait_fails_after_an_abandoned_copy_until_the_operator_cancels_it` in `tests/e2e/test_truthful_results.py`.
