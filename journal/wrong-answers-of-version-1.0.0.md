# The wrong answers of 1.0.0, and their tests

A test that has never failed may not test anything. So each test of a known wrong answer was run against the programs of 1.0.0 (`5d944cb`),
with `ECVOL_BIN_DIR`. The tests are in `tests/e2e` unless the table says otherwise.

| Behaviour | Test | Result on 1.0.0 |
|---|---|---|
| A late write of a closed connection | `test_late_write_never_follows_a_request_on_another_connection` | All four cases read the abandoned write's bytes afterwards. |
| Two reads beside the running write of a lost connection | `test_read_after_a_lost_connection_waits_for_its_running_write` | The first read is old and the second new. |
| A late write behind a blocked HAProxy | `test_late_writes_through_haproxy_never_follow_their_repetition` | Not run, because 1.0.0 refuses the PROXY header. The case of an open connection and a 16 KiB buffer failed on `21d333d`. |
| A controller on copies of all disks | `test_copied_set_leaves_the_original_alone_and_can_be_adopted` | All three originals are written. |
| One disk of a copy that has run, among the originals | `test_copy_that_ran_without_the_originals_never_mixes_with_them` | The volume reads with the wrong content. |
| Two disks with one member's superblock | `test_partial_copy_of_a_member_is_named_and_not_used` | No duplicate is named. The data is right, because the originals' addresses sort first; `DuplicateDiskTest.*` in the simulator has the other order. |
| An idle QEMU and a re-created volume | `test_idle_client_never_reaches_a_new_volume_of_the_same_name`, `test_idle_client_of_the_plain_name_never_reaches_a_new_volume` | Its write to the new volume succeeds. |
| A flipped bit in the catalog | `test_flipped_bit_in_the_first_copy_loses_nothing` | The volume has lost its content, both for a volume id and for an extent's owner. |
| A flipped bit in a data block | `test_flipped_bit_is_read_right_repaired_and_counted` | The read returns wrong data. |
| Writes to the row of that block | `test_writes_to_a_row_do_not_spread_its_corrupt_block` | The scrub repairs nothing, and reports a corrupt row. |
| A rebuild beside that block | `test_rebuild_beside_a_corrupt_block_loses_nothing` | The read fails with `EIO`. |
| A member full of garbage | `test_scrub_repairs_a_member_whose_whole_stripe_area_is_garbage` | The scrub finishes with 2,240 repaired blocks and 4,480 corrupt rows. |
| A large loss during a rebuild | `test_loss_of_any_size_is_recorded_and_the_rebuild_ends` | No bad block is recorded. That shows the missing checksums, and not the limit on marks. |
| More damage than the state log holds | `test_damage_that_overflows_the_state_log_stops_nothing` | The controller ends its term ("the bad-block list of 4990 bytes exceeds 4096 bytes"), and reads fail with two damaged members of 4+2. |
| Signatures of other software | `test_format_and_replacement_erase_foreign_signatures` | An md superblock remains. |
| A partition table on every disk | `test_set_survives_a_partition_table_on_every_disk` | The set does not start. |
| `disk replace --force` with a member of a running set | `test_member_of_another_running_set_is_refused_with_force` | The rebuild onto it starts. |
| The blocks of a deleted volume | `test_deleted_volume_leaves_no_block_on_any_disk` | 3,883 remain. |
| Two writers of a single-writer volume | `test_former_writer_stays_fenced_across_a_restart_and_readers_stay` | The former writer's write succeeds. |
| A suspended machine | `CheckpointTest.ControllerThatWasSuspendedAnswersNoReadFromItsCache` in the simulator | See below: a stale read in three of three trials. |
| A task group that is destroyed while a task leaves it | `TaskGroupTest.EntryStaysValidAfterTheGroupIsDestroyed` in `tests/unit/base` | Its body, compiled against 1.0.0 with AddressSanitizer, reports a use after free in `leave()`. |

The simulator of 1.0.0 has one clock, so the suspension was tried on real processes. The active controller was paused with a block in its cache,
the standby took over and wrote that block, and a read waited in the first controller's socket. A preloaded `clock_gettime` then subtracted the
pause from `CLOCK_MONOTONIC`, as a suspension does. 1.0.0 answered with the old content. The present controller closed the connection in all
three trials.

## Random injection

| Fault | Simulator: count in seeds 1 to 1,500 | Campaign |
|---|---|---|
| Bit rot | 300 faults | By default, in episodes within p |
| Lost writes | 279 faults | The same |
| Misdirected writes | 300 faults | The same |
| Late writes of closed connections | 18,000 started and 7,707 discarded | About every 3 s on each volume, in every episode |

Both draw these faults among all others, and let them overlap. A corrupt disk counts as one of the p, so neither adds corruption to a run or an
episode that may exceed p. The checks of a read's content know nothing of corruption. An abandoned write may take effect or not, but never after a
later overlapping request. Corruption excuses only the scrub's report of repairs, and the restart of a rebuild onto a disk whose superblocks were hit.
