# What remains to be verified for version 4.0.0

## Weakened tests

An independent reviewer (a model) read the changes to existing tests from d8a6cdf to f6fdd41. None of these is repaired. Paths are in `tests/simulator`.

| Test | Weakness | Repair |
|---|---|---|
| `unreadable_faults.cc` (53cd6f6) | The injector discards after lost checksums, which hides [an open bug](bugs/rebuilt-rows-stay-bad-without-their-checksums.md). | Revert it. |
| `random_run.cc`, `destructive_faults.cc` | Once a loss is permitted, any stall gets a discard. | Discard only for held writes or a pending copy, after the overwrites. |
| `checksum_salvage_test.cc` | `K7-stamps` names a renamed test, which counts failed reads only after a discard. | Correct the name, and count before the scrub. |
| `FenceStopsAWaitingWrite` | Its replacement fences no write that waits for a rate limit. | Add that case, and check the data. |
| `A7-stored`, `K5-spare` | These mutations are deleted, but their guards remain. | Restore them. |
| `workload.cc` | Every `Unavailable` of a bad block's overwrite is excused. | Require a full budget of held writes. |
| `checksum_loss_test.cc`, `OmittedMarkTest` | The degraded read and the placeholder are gone. | Restore both. |
| `BadBlocksAfterTheEnd*`, `HostResolverTest` | No run with checksums; no test of a hung lookup's timeout. | Add them. |

The simulator still injects no corruption during `recomputing`. With the default layout of the table, 29 directed tests fail, untraced. `K2-parity` and `K5-discarded-parity`
are undetected; `docs/promises.md` still counts eight, and the reviewer saw two invariants named K10 there. The campaign checker keeps its excuses.

## Not run

50,000 seeds (15 of 7,579 [failed](bugs/failing-seeds-beyond-p-losses.md)), ten passing campaigns with `--media-error-overlap` (7 of 12 failed), the benchmarks against 3.0.0,
the real-size stall, and a whole rebuild of 7.68 TB. Format version 4 has no stored set. An independent tester (a model) of 973705a found no new bug, but 2 of 146 copies did not switch with p dead members. Later fixes have had no tester.
The limits of the checksums, the failing seeds, the omissions of `bad-block list` and the displaced idle writer have no expected-failure test.

At 8655dab, 92 of the 108 scripts of the independent testers passed. Four more passed after later fixes. The scripts for late writes, the unproved record, the flipped checksum log,
the extent map and old blocks after `recover` still fail on the product's behavior, and the other seven in their set-up.

## Leads

- The consents for a journal record and a catalog block last only one term, so a standby may undo them.
- A crashed 3.0.0 set has no checkpointed allocations, so `recover` during its upgrade may still expose another volume.
- `set_header_mask` stops adding masks at 32. The ends of long trims skip `check_destage`.
- A migrated idle guest's volume has no writer. A fenced source that exits properly can keep its fence. Slow readers on 12 exports may stall large requests.
- In `UnscannedMemberTest`, a member held a fragment of a journal that its checkpoint does not list. The test's helper now skips it; the reason was not traced.
- **A first start may still follow a reused disk** while the set's own disks are slow, because `Standby::check_listed_majority` counts only probed addresses.
- A backlog that clears briefly resets `backlog_start_time_` in the pacer, which may suspend the rebuild's share almost always.
