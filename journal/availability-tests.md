# Which tests show the outages of version 1.0.0

A test that has never failed proves little. Each test below was run against `5d944cb`. An end-to-end test ran unchanged on those programs. A simulator
test was compiled against that tree, with the changes that its interfaces need.

| Behaviour | Test | On `5d944cb` |
|---|---|---|
| A local drive hangs under writes | `test_writes_beyond_the_journals_size_succeed_while_a_drive_hangs` | A write fails. |
| A controller starts and stops beside a hung drive | `test_controller_starts_and_stops_while_a_drive_hangs` | It does not serve within 60 s. |
| Scattered trims on drives that zero slowly (20 ms) | `test_scattered_trims_disconnect_no_drive_*` | A healthy drive is disconnected. |
| Unreadable blocks in unused journal segments | `test_unreadable_blocks_in_unused_segments_*`, `JournalDamageTest.UnreadableJournal*` | The set never starts. |
| A write to a row with an unreadable block and two dead disks | `ChecksumTest.UnreadableBlockBesideTwoDeadDisks*` | Writes to other rows fail. |
| A standby beside dead and slow disks | `StandbyTest.LeavesAControllerWith*`, `test_slow_disks_cause_no_takeover` | 92 and 61 requests fail. Of the two end-to-end cases, only that with dead disks fails. |
| Many volumes trim at once | `TrimOverloadTest.*` | 52 of 64 trims fail. |
| Clients stop reading their replies | `test_clients_that_read_no_replies_*` | Another volume's write takes over 30 s. |
| Every configured disk is replaced | `test_set_starts_after_every_configured_disk_was_replaced` | The set does not start. |
| The newest checkpoint is on one disk, whose state log is unreadable | `UncommittedCheckpointTest.*` | The takeover fails for ever. |
| Drives that serve few reads | `SlowJournalReadTest.*` | The recovery never ends. |
| Clients use up a low descriptor limit | `test_disk_returns_while_clients_fill_a_low_descriptor_limit` | A restarted disk stays absent for 60 s. |
| A large state log is compacted | `LargeStateLogTest.CheckpointsAreCommittedWhile*` | A checkpoint waits for the whole log. Virtual time cannot show the stall under the lock, which was [measured](large-state-log.md#compaction-in-the-background). |
| A volume is deleted while a member is away | `FreeingTest.CatchUpZeroes*` | The catch-up writes 122 blocks of data instead of at most 8. |
| A row after a volume's end is undecodable | `VolumeEndDamageTest.*` | Three blocks stay bad. |
| A rebuild on a slow link | `test_rebuild_on_a_slow_link_*` | The set becomes unavailable, or has 49 disconnects. |
| HAProxy's checks time out | `test_health_checks_that_time_out_close_no_session`, with the old `haproxy.cfg` | The client's connection is closed. |
| Each controller is cut off from another disk during a rebuild | `StandbyTest.LeavesAControllerAloneThatIsCutOff*` | The standby starts a takeover. |

## Tests that were made strict again

| Test | Now |
|---|---|
| The simulated tenant | It bounds each volume's writes by that volume's commits, which [found starvation](starvation.md). |
| The capacity of a set of the real size | It equals the value that follows from the format, instead of exceeding 99.7%. |
| The scrub of that set | The rows have 300 s again. The journal's 24 or 48 GiB are bounded by the bytes read and by steady progress. |
| The reset of an NVMe controller | The member must return, unless the guest's kernel reports a lost command. |
| A burst of reads | At most 1.3 blocks are read for each request, instead of 2. |
| The pacer's floor | It holds within 5% under overload, on average under bursts, and when it equals the cap. |
| The pacer's baseline | It excludes an earlier term, and includes latency that the load has by itself. |
| Requests that take a tenth of the timeout | They lower the rebuild to its floor. This failed, at 42 to 67% of the cap instead of 25%: such requests complete so rarely that the load counted as paused. |

The old pacer's fractions of the cap and its pause during a burst are no longer part of the design, so their tests did not return.
