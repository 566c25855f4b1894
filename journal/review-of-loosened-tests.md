# Review of loosened tests

A model that wrote none of the changes read every existing test, checker and campaign that was changed or deleted for 6.0.0, up to 890a8814, and the looser checks of earlier releases.
It skipped renames and pure additions. A verdict comes from reading, unless its reason has a result: those are runs of the simulator's tests in the release build. It ran no end-to-end test and no mutation, and changed no test.

Three checks can miss a fault: the floor in an overload, the resumption of a send, and the eviction of a slow disk beside a long zeroing. None of them is a check of data.
A second model, which wrote none of them either, read the [later changes](#later-changes-for-600) up to 770a20fe, and ran nothing. Three of those are looser, and concern snapshots in a full set and reads from mirrors.

## Changes for 6.0.0

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `test_interrupted_send_continues_*` | `copied_bytes` may be anything above 0 up to 40 MiB, in place of exactly 40 MiB. | **Looser** | Equal blocks are no longer written or counted, so a send that began again at offset 0 would pass. `SendPlanTest` checks that a skip is allowed, not that it happens. A strict form bounds the bytes that the second send reads. |
| The same | A foreign write is refused, not noticed. | New behaviour | The target is closed during a send. The content is still compared. |
| Most end-to-end tests | Their disks are on tmpfs. | **Less coverage** | No assertion changed, but their faults no longer meet a slow `fsync`. The tests of the disk server stay on a disk, and `docs/testing.md` states the gap. |
| `Cluster.empty_cache` | It also waits for the destage and for the members that were in sync. | As strict | It is set-up, and fails if a member stays out of sync. Its callers no longer run during the replay. |
| `test_documented_format_reads_the_merged_table_*` | Up to three writes, until the log has an entry | As strict | Each round checks the entries, and three empty logs fail. |
| Three tests of a name after a rename, in `test_agent.py`, `test_name_holders.py` and `test_fleet.py` | Two clients reach their renamed volume instead of a refusal. The third refusal has another text. | New behaviour | Each still shows that the later volume of that name is not reached. |
| `test_fleet_backups.py` | A backup may take a name that the fleet has. | New behaviour | A send is still refused, and the name must resolve to the original. |
| Tests of expiry and of full sets | They set a reserve of 0. | New behaviour | Only that permits an expiry now. Their assertions are the same. |
| `UnreadableOldBlockFailsInTheSnapshotAndNotTheWrite` | Deleted | New behaviour | It required the loss of a snapshot's block. `TransientDamageTest` requires the opposite. |
| The mutation `N10-expiry` | Deleted with its code | New behaviour | Its test stays, and `N10-transient` is new. |
| `LongTrimTest.SnapshotWaitsFor*` | The snapshot succeeds. | New behaviour | The partial block must fail while it is unreadable, and match the model afterwards. |
| Random runs with snapshots | No excuse for errors after transient damage, and no expiry without consent. Snapshots are deleted before a bad block is overwritten without a discard. | Stricter | The deletion follows from the new rule for such a write. Those snapshots miss the final comparison. |
| `MirrorTest.Force*` | `--force` needs redundancy. | New behaviour | It must now be refused before any media error is known. |
| `AttachmentUseTest` | Rewritten, without `LastCloseDecides` | New behaviour | A short connection no longer detaches a guest. 48 cases replace 12. |
| `OneCodewordTest.WriteIsNotOmitted*` | A repair counts only after its read-back. | Stricter | It has two more refusals. |
| `CheckpointTest.SlowMemberThatSkips*` | It ignores a rewrite with the same first block. | As strict | `write_promise` stores the slot again by design, and a tear between equal sectors changes nothing. New content in the same slot still fails. |
| `ProgressTest.SlowDiskInSync*` | It takes another seed if the slow member has left the sync in the set-up. | Same bounds | The former assertion was a precondition. A slow member that is left out more often would now go unnoticed here. |
| `SurvivingBlockTest` | A larger journal | As strict | It still requires a long row. |
| `PastBlockageTest.WriteThatAFlappingOutage*` | Eight writes in place of four | As strict | It shows an open bug, and needed more load to do so. A fix has to pass the harder case. |

## Later changes for 6.0.0

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `UnreadableKeysInAFullSetTest.BlockFirstWrites*` | Replaced by two tests, neither of which rewrites a saved block while its key is unreadable | **Looser** | It required that this rewrite fails, is reported and costs no space. The write is now admitted by design, and [can cost a later write or the snapshot](bugs/unreadable-keys-spend-a-reservation.md), against N13. Only two expected failures cover that. The changelog still says that no snapshot expires within its reserve. |
| `TakeoversSpendNoExplicitReserve` | Eight extents in place of seven. The volume is overwritten before the set is full, and another one afterwards. Only the first snapshot is asserted to be unexpired. | **Looser** | Duplicates are now added to the reserve, and the test newly checks that across a restart. It no longer shows that the volume's own overwrite fits in a full set after such duplicates, or that no volume is unprotected. A strict form keeps the former case too. |
| The random runs' check of mirrors | It first waits until fewer than p members are out of sync. | **Less coverage**, for a valid reason | A pause holds no rebuild without redundancy (R9), so the check's list of blocks could become outdated. Its assertions are the same, and the wait fails after 60 s. It no longer begins with p members out of sync, where mirrors matter most. Whether that hides [the open timeout of such a read](bugs/read-retries-a-sector-that-stays-unreadable.md) is not established. |
| `test_outage_admits_only_the_stored_holders_of_a_name` | Three killed disks of 4+2 in place of four | Same assertions, smaller fault | The set is still unavailable. Two members give no lease (M4), so the former test raced with its end. What a holder gets with only p members is no longer tested here. |
| Four tests of a reconnection after a rename, in `test_agent.py`, `test_name_holders.py`, `test_name_resolution.py` and `test_fleet.py` | Three require a refusal instead of the renamed volume. The fourth refusal has another text. | New behaviour | `docs/agent.md` states it. The later volume is still not reached, and one test reads the original after it is renamed back. |
| `test_disk_that_is_added_again_*` | Its expected failure must pass. | Stricter | That refusal fixes it. |
| `test_volume_that_refuses_a_snapshot_*` | 64 snapshots fill the list, in place of long names. | As strict | Lists are packed now. It still requires the error and the other volume's backup. |
| `format_reader.py` | It accepts feature bits 3 and 4, and reads packed lists. | New behaviour | Both are in `docs/format.md`. Any other new bit still fails. |
| `EvictionVerifiesTheRowsOfQueuedWrites`, and its fixture's `add_media_errors` | The blocks are located before the errors are added. | Stricter | The search read the blocks, and so could repair them. |
| `FullTargetLosesOnlyADueBackup*` | The target also has an older bookmark. | As strict | The expected steps are the same. |
| The mutations `N13-duplicates`, `N13-fixed-reserve`, `N14-reserve` and `N17-keys` | Other edits | As strict | They follow the code, and keep their faults and their tests' names. |
| The mutation `N13-unreadable-keys` | It omits the second read of the keys, instead of admitting duplicates. | New behaviour | Its former fault is now the product's behaviour: see the first row. |
| `SnapshotSpaceRuleTest`, `CloneTrimCancellationTest`, `test_repeated_writes.py` and `test_vm_recipes.py` | A new argument, a reserved vector, type annotations and a split command | As strict | No assertion or workload changed. |

## Looser checks of 5.0.0 and before

| Test | Change | Verdict | Reason |
|---|---|---|---|
| The checker's reply bound through the agent | 10 s from the recovery, in place of 5 s | Restored in campaigns | 5 s applies, except near a fault of a controller, a paused worker or a hand-over. A history without `path_fault` events keeps the 10 s, and only the campaign writes those. |
| `test_faults_of_whole_servers_*` | It had lost `--agent`. | Restored | It runs with and without, on the same seed. |
| `is_pause_unconditional` | Tests used an option that the product never set. | Restored | The option is gone. `set_repairs_held` uses the product's pause and cap. |
| The stored set's cursor | One more row was accepted. | Restored | It must be equal. |
| The simulator's reply bound | Suspended during slow media errors in a set with snapshots | Restored | The excuse is gone, and `WriteThatNeedsSeveralExpiriesEndsInTime` passes within `io_timeout`. |
| `RebuildKeepsItsRateBesideAFailingSurvivor` | It summed four seeds. | Restored | One seed must stay below 1.5, and does. An earlier seed had reached 1.502, so other random draws may fail it. |
| `PacerShareTest` | Its bound doubled. | Not undone, and not looser | It is a lower bound, which rose from 0.8 to 1.6 times the share. The upper bound is unchanged. |
| `PreemptedStandbyLeavesNoPromise*` | It accepts a promise on the offline disk after a failed attempt. | Right | `Standby::choose_disks` then includes that disk by design. The promise must be the winner's, and cost no term. 9 of its 16 seeds take the strict branch. |
| `EvictionTest` | Only 2,048 blocks of a request take time. | **Looser** | Without that cap its 26 cases pass, but `DiskThatIsLessThanFourTimesSlowerIsKept` evicts the disk with 3 of 100 seeds (50, 52 and 90), against none with it. Whether those evictions are wrong is not established, so the cap stays. |
| `test_scale.py` | A rebuild may cover k + 2 times the log's rows. | Right | The format has k + 1 replica rows for each row of the log, and the capacity is compared exactly. |
| `OverloadTest.RebuildWithoutRedundancy*` | Its limit rose from 0.15 to 0.185. | Stricter | It is a lower bound. |
| `OverloadTest.FloorHolds` | It accepts 0.135 for a floor of 0.15. | **Does not test the floor** | See below. A limit of 0.15 would pass, and show no more. |
| The rebuild's share beside a full checksum log | A test of the pacer replaced that of a whole set. | Less coverage | The old test still ends healthy in time with right data, and fails only its check of `pacer_limit`, which is `disks`. It could return without that check. Whether it would then detect the original bug is not established. |
| The random runs' scrub of a corrupt disk | It waits for more kinds of copy target. | Right | A scrub reads no such target, and the check is only postponed. It now runs under the load. |
| `StarvationTest.NoWriteFails*` | It waits for the destage before the dead member returns. | Right | The checks of the load precede the wait. Without it, seed 1 reaches the final check while the slow member is out of sync. |
| The simulator's reply bound beside a slow disk that cannot be left out | Suspended | Right | P4 excludes a disk that answers, and the bound applies again with more than p unreachable disks. |
| The campaign's scrub | It is repeated once if it has met rows with media errors. | Right | The second must find no such row. |
| The campaign's errors for 10 s after an excess loss | Accepted | Not established | P4 sets no time for the resumption. [An earlier run](tests-that-could-not-fail.md#excuses-of-the-checkers) needed none of it, and was not repeated. A strict form ends the excuse when the status reports service. |

## The floor in an overload

These are the rebuild's rates in `OverloadTest` with redundancy, as fractions of one disk's rate.

| Floor | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|
| 0 | 0.313 | 0.334 | 0.319 |
| 0.15, as in the test | 0.313 | 0.334 | 0.319 |
| 0.4 | 0.324 | 0.344 | 0.336 |
| 0.5 | 0.346 | 0.373 | 0.367 |

The share alone gives twice the test's floor, so the test passes without any floor. A floor above the share is not reached, although R5 promises it in an overload.
The cause is not traced: R4 limits the windows in flight whatever the floor is, and may be the reason. A strict test needs a floor above the share, and a control run without one.
