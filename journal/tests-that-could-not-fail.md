# Tests that could not fail

**Problem.** The directed simulator tests stored the checksum table last and replicated no log row, unlike a new set. `scripts/mutate` had not run since version 3.0.0, and many guards had been added since.

## The default layout

With the product's defaults, 44 tests failed. None showed a new bug.

| Tests | Cause | Change |
|---|---|---|
| Most | They computed rows or regions for the old layout. | `VolumeArea` locates the table and the volume. |
| Those that lose a log row with p + 1 faults | A replicated row survives that. | `disable_log_replication`, which stores every row like a full one |
| `FormerDiskTest.RowsOfBothDisks*` | A quarter of the array was mostly the table, so the replacements lacked two written rows. Those had p + 1 losses, and the error was right. | It rebuilds a quarter of the volume. |
| `ChecksumMergeTest.TailAdvances*` | Its bounds counted the table's own regions, which never change. | One to two merges of each region of the volume in a lap: 763 to 1,523, in place of 1,025 to 3,072 |
| `HungReadTest.DoubleRebuild*` | A [known bug](bugs/hung-sector-delays-writes-in-a-double-rebuild.md) | None: the bug is fixed. |

`WindowCostTest.RebuildKeepsItsRate*` passes unchanged, and with 39 of 40 seeds.

Other tests passed although their faults no longer had an effect. A comparison of the kinds of events that 304 tests emit with both sets of options showed three such tests of the log.

## Mutations

Of 264 mutations of `.cc` files with a simulator test, 241 were detected. The causes of the others:

| Cause | Mutations |
|---|---|
| The spare journal fragment gave a record one more copy than the test removed. | V1, P1-rescan |
| A later guard repairs the damage, so the test now checks the guard's own effect, or a case that the later one does not cover. | A7-postpone, A7-returned, A11-absent, J4, J8, K9-scan, M3-witness, M8-intact, S2-survivors, V1-proof |
| The test did not reach the guard. | K10-regions, M13-resume, P4-failover-directed, R1-unwritten, S3-comparison |
| The mutant did not compile, or its test did not end. | J3-checkpoint, K6-tail |
| Open: see [what remains](verification-of-version-4.md#weakened-tests). | A4-copy, K2-loading, S6-hung-row, V2-undestageable |

The code of K7-stamps decides no read, but is not dead: without it, a merge overwrites the newer copy of a region.
A3 and R2-window have directed tests in place of random seeds. P4-takeover, P4-failover and P5-unused-spare have both, because the seeds also test the monitor.
Only J2, which moves a statement, and K8, which adds an include, still have two edits.

## Excuses of the checkers

| Excuse | Measurement | Decision |
|---|---|---|
| The simulator accepted `kUnavailable` during any controller fault, and for a reply bound after any outage. | In 200 seeds, every error of a running controller that began after the disks had returned was `kAborted`. | Removed, except for one absence timeout to reconnect. 1,000 other seeds pass. |
| The simulator suspends the reply bound while a slow disk cannot be left out, and restarts it with each commit. | None | Kept: P4 bounds no reply of a slow or overloaded set. |
| The campaign accepts errors for 10 s after an excess loss, and repeats failed volume commands. | In 125 faults with seed 7, each of 1,169 errors overlapped the loss itself, and no volume command failed. | Kept: they hid nothing, and a shorter time would depend on the machine's load. |
| Both accept bad blocks until the next retry after transient media errors, and the campaign repeats a scrub that met them. | None | Kept: `FirstReadAfterTheMediaErrorsSucceeds` shows that only the count is late. |

## A property test that failed by chance

`ValidityTest.StateLogRestoresEveryMarkAndCursor` failed 4 of 64 runs. Its random changes required every omission to succeed, although A12 refuses that of a damaged row's last redundant block.
It now expects exactly those refusals.
