# Tests that could not fail

**Problem.** The directed simulator tests stored the checksum table last and replicated no log row, unlike a new set. `scripts/mutate` had not run since version 3.0.0, and many guards had been added since.

## The default layout

With the product's defaults, 44 tests failed. None showed a new bug.

| Tests | Cause | Change |
|---|---|---|
| Most | They computed rows or regions for the old layout. | `VolumeArea` locates the table and the volume. |
| Those that lose a log row with p + 1 faults | A replicated row survives that. | `disable_log_replication`, which stores every row like a full one |
| `FormerDiskTest.RowsOfBothDisks*` | A quarter of the array was mostly the table, so the replacements lacked two written rows. Those had p + 1 losses, and the error was right. | It rebuilds a quarter of the volume. |
| `ChecksumMergeTest.TailAdvances*` | Its bounds counted the table's own regions, which never change. | Four merges of each region of the volume in three laps: 953 to 1,079, in place of 1,025 to 3,072. Six seeds all give 1,016. |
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
| Another guard seemed to duplicate it. | A4-copy, K2-loading, S6-hung-row, V2-undestageable |

None of the last four guards is dead:

| Mutation | What hid it | Case that detects it |
|---|---|---|
| `A4-copy` | With checksums, a discard ends only after the outstanding write. | A discard in a set without checksums, while a parity's member is copied. Two writes of one block overlap. |
| `K2-loading` | No volume opens before the checksum log is loaded. | The lanes start earlier, and a destage reads its old blocks. Two corrupt blocks did not show it, because the parity still checks them, so the test checks the order. |
| `S6-hung-row` | The reader has already asked the other members when a sector counts as hung. | An overdue read fails after 0.32 s in place of 0.12 s. |
| `V2-undestageable` | The zeroing also waits for the catalog's destage. | With a slow thread for the volume's intents, the row is destaged after its extent is free. |

The code of K7-stamps decides no read, but is not dead: without it, a merge overwrites the newer copy of a region.
A3 and R2-window have directed tests in place of random seeds. P4-takeover, P4-failover and P5-unused-spare have both, because the seeds also test the monitor.
Only J2, which moves a statement, and K8, which adds an include, still have two edits.

## Weakened tests

| Test | Weakness | Repair |
|---|---|---|
| `ChecksumMergeTest.TailAdvances*` | It accepted 763 to 1,523 merged regions. | See above. |
| `test_writer_model.py` | An idle guest excused the refusal of another label in 6 of 15 cases. | Each of the 24 volumes must finally admit one, after the eviction of only its writer and its idle guests. |
| `test_slow_reader_that_holds_all_memory_*` | It would pass if memory were freed in steps of 16 MiB. | `ServerConnectionTest.SlowReplyFrees*` checks each MiB, and fails with steps of 4 MiB. With default socket buffers, it passed with steps of 8 MiB. |
| `OmittedMarkTrimTest` | It ran only with `stores_trim_entries` off. | That option is a parameter of all tests of corrupt rows. |

## Excuses of the checkers

| Excuse | Measurement | Decision |
|---|---|---|
| The simulator accepted `kUnavailable` during any controller fault, and for a reply bound after any outage. | In 200 seeds, every error of a running controller that began after the disks had returned was `kAborted`. | Removed, except for one absence timeout to reconnect. 1,000 other seeds pass. |
| The simulator suspends the reply bound while a slow disk cannot be left out, and restarts it with each commit. | The suspension ends when more than p disks are unreachable, and then nothing commits. Only a long zeroing could excuse a late error in an outage, and 600 seeds pass without that excuse. | Kept: P4 bounds no reply of a slow or overloaded set. |
| The campaign accepts errors for 10 s after an excess loss, and repeats failed volume commands. | In 125 faults with seed 7, each of 1,169 errors overlapped the loss itself, and no volume command failed. | Kept: they hid nothing, and a shorter time would depend on the machine's load. |
| Both accept bad blocks until the next retry after transient media errors, and the campaign repeats a scrub that met them. | With no error accepted for a request that starts after the media errors, 399 of 400 seeds pass. In seed 71354, the catalog still counted as damaged, and nothing was lost. The campaign was not measured. | Kept: P4 sets no time for the resumption, and `FirstReadAfterTheMediaErrorsSucceeds` covers reads. |

## A property test that failed by chance

`ValidityTest.StateLogRestoresEveryMarkAndCursor` failed 4 of 64 runs. Its random changes required every omission to succeed, although A12 refuses that of a damaged row's last redundant block.
It now expects exactly those refusals.

## Scenarios from other systems

Each of these scenarios is adapted from a public bug report of another RAID or erasure-coded store.

| Scenario | Test |
|---|---|
| Stale parity after a crash while degraded | `CrashPointTest.PartialStripeWriteIsOldOrNew` |
| An old journal record is replayed after two crashes | `JournalTest.RecordAfterGapIsNeverReplayed` |
| A write is in flight when the rebuild starts | `RebuildTest.DegradedWriteInFlightAtTheStartReachesTheReplacement` |
| The fence is released early | `RebuildTest.DelayedWindowNeverOverwritesNewerData` |
| The checkpoint is ahead of the data | `RebuildTest.CheckpointIsNeverAheadOfFlushedData` |
| The rebuild restarts from zero | `RebuildTest.ResumesAfterRestartWithLateDisks`, `RebuildTest.FlappingDiskNeverRestartsTheRebuild` |
| A second replacement arrives as the first completes | `RebuildTest.SecondReplacementAtCompletionIsRebuiltToo` |
| A survivor has an unreadable block | `DamageTest.RebuildRepairsUnreadableSurvivor`, `DamageTest.RebuildContinuesPastUndecodableRow` |
| A survivor is silently corrupt | `*ChecksumTest.RebuildDecodesAroundEveryCorruptSurvivor*` |
| More than p disks leave and return | `MembershipTest.ServiceResumesInEveryOrderOfReturn` |
| A disk hangs during a rebuild | `MembershipTest.UnresponsiveDiskDelaysNeitherRequestsNorCommands` |
| Every erasure pattern of 10+2 | `ErasurePatternTest.EveryStripIsReadableAndWritable` |
| Two controllers | `MembershipTest.OneOfTwoSimultaneousControllersServes`, `MembershipTest.DeposedControllerWritesNothingAndAnswersNoRead` |
| Tenants and rebuild starve each other | `RebuildTest.NeitherTenantsNorRebuildStarve` |
