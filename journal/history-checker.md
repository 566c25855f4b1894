# The history checker and the fault campaign

## Problem

The simulator runs the engine on one thread and shares its author's assumptions. The promises also need a check from
outside, on real processes, over histories of an hour.

## Options

| Option | Verdict |
|---|---|
| One writer per block, compared with an expected value | Misses contended and overlapping writes, and so the order and atomicity of requests. |
| A full linearizability search | Exponential in concurrent and failed writes, and 32 MiB requests tie the blocks together, so it cannot be split by block. Not built. |
| Self-describing data and ordering constraints, in one pass | Chosen. A read names its write, so only zeros are ambiguous. Sound but not complete. 103 MB of history (31 minutes) takes 8 s and 81 MiB. |

A client that gives up on a paused controller leaves writes without a deadline, which weakens the check. The clients
therefore keep connections to every controller, and keep reading from a stalled one.

## What it found

No run of an unmodified build returned wrong data.

| Finding | Seen | Cause |
|---|---|---|
| Writes stop for good after a disk reconnects | 5 times in about 2,000 faults, mostly at 1,500 or more requests per second and volume; never in 640 faults of the release build at 400 | A journal's retry loop missed its wake-up when a record committed before the loop resumed. The first guesses, a deadlock of fences and a lack of journal space, were wrong; a debugger on a stuck controller showed records without requests. |
| Use after free at the end of a term | TSan | A thread left the task group from inside the object that the group then freed. |
| The set stays unavailable although every disk is back | Once, by accident; now a fault of its own | An older copy of a member at another address took over the member's record. |
| A takeover takes over 10 s | Once | Recovery waited in each serial step for a disk with 857 ms of latency, just below the absence timeout. |
| A healthy disk is rejected as an older copy, and the set stays unavailable | 3 of 342 takeovers with two standbys; none of 100 after the fix | A session that another thread ended right after its start ran with the ID "no session", so its failed checkpoint writes counted as confirmations. The first guess, a deadlock in `ecvol-disk`, was wrong; the superblocks showed confirmations of checkpoints that the disk never held. |
| Errors come 5.6 s after an outage began | Once in 1,670 faults | A large write that committed during the outage extended the timeout of the volume's other writes. |

## Wrong guesses in the campaign

- With instant disks, a crash rarely interrupts anything: the first run had 182 failed writes, and none was read as new.
  Some episodes now slow every disk by up to 10 ms, and one fault kills the controller while it recovers.
- `write_without_quorum` was reported for a controller that was paused before three disks failed, and acknowledged writes
  40 ms after it resumed. It had had no time to notice, so the 2 s now count from its resumption.
- Under TSan on an overloaded machine, replies exceeded 5 s in both runs (5.9 s). The limit was left as it is.

## Review of the changes to fault tests

| Change | Verdict |
|---|---|
| The 2 s of `write_without_quorum` start again when a controller resumes | Needed, but too wide. It now applies only if the pause began before the 2 s had ended. |
| The simulator's bound for a write extends while its volume commits | It copies the engine's rule, so it accepts the late errors above, which P4 does not. `OutageEndsEveryQueuedWriteWithinTheTimeout` counts from the outage instead, but does not produce a late commit. |
| The flapping-disk test ends when the cursor is at the end | Sound, but a missing rebuild counted as complete. The member must now be in sync or catching up, and a cursor past the half must have been seen. |
| A member that the status shows out of sync counts as lost | Needed to limit the injector, but it also let the controller excuse its own errors. Only injected faults excuse an error now. |
| The tenant repeats a request after `kAborted` | It hid an abort within one term. It now repeats only after a change of term. |

The stricter checks passed 7,411 seeds.

## Fills that outran the reply bound

The short campaigns and the demo test failed during their initial fill: once in the release build on a busy ext4 disk, and in
the sanitizer builds on a busy machine. With 128 MiB disks a journal segment is 128 KiB, so a lane has one 124 KiB record in flight,
and 18 MiB queued for each volume took over 5 s. The bound was measuring bandwidth. The tests' disks moved to `/dev/shm`, which
gives up their coverage of a slow `fsync`, and the fills keep 3 MiB for each volume, or 6 MiB for each generator thread,
outstanding. Limits, seeds and the load during the faults are unchanged. A deeper journal window for small disks would be the
product's own fix; it needs larger recovery reserves, and so a new format version.

## Two failed P4 checks

Eleven runs of 2b91b97 and 6d59e03 followed the changes to the request path and the threads. Neither failed run was repeated on the same code.

**Seed 9324, `write_without_quorum`, 2+1.** Members 0 and 2 were killed, and member 0's file was copied after its kill. That copy,
which was therefore current, started at another address 38.8 s into the run. The standby assembled it with member 1 and served
writes until the copy was cut off at 41.1 s. `FaultInjector::start_older_clone` adds the disk to the member's `disk_indexes`
after `restore_node`, which is the call that records the conditions, and the following `disconnect_disk` drew a killed disk and
recorded nothing. So `excess_unreachable` stayed set. With that condition cleared from 38.848 to 41.074 s the history has no
violation. The disk is now added before `restore_node`, and one run of the same command then had no violation in 205 faults.

**Seed 9303, `unexpected_error`, 10+2, not pinned.** The machine ran very slowly from 29.25 to 34.7 s, and a `disk_swap` killed
members 10 and 11 at 29.73 s.

| Evidence | Then | Otherwise |
|---|---|---|
| Median latency of requests sent from 29.3 to 29.5 s, before the swap | over 200 ms | 3 ms in the 0.7 s before |
| The swap's two kills | 2.39 s | 10 to 150 ms in the 16 other swaps of four runs |
| The start of one `ecvol-disk` | 2.52 s | 20 to 52 ms |
| Longest time without a log line from any of the three concurrent runs | 4.44 s, from 29.23 s | 1.94 s, among 1,582 lines |
| `disk replace` in run 9301 | 1.16 s, from 33.67 s | Median 0.13 s and at most 0.56 s in 61 others |
| The idle standby's handshake with a disk without a fault | Timeout | |

Separate processes and separate sets were slow at the same instant, so the controller was not the source. It was no pause either:
replies kept arriving, with latencies that rose to 1 s by 31 s. A third member was disconnected at 32.55 s and all twelve by 33.6 s.
The 25 errors came between 33.66 and 34.12 s, after the outage timeout of 3.375 s, and the ten disks were connected again at 34.4 s.
With its disks silent for over `absence_timeout`, the controller did what P4 requires, and the campaign did not know of that outage.
The campaign is unchanged: excusing errors by the controller's own status would hide a wrongly disconnected disk. What slowed the
machine is unknown. The kernel log is empty, the probe started six minutes later, and a guest image build and other tests were running.
Commit a33dc31 concerns a slow disk that still answers; the errors reproduce with it.

The first guess was a pause of the controller or of the machine. That was wrong for this run, but the experiment found a real defect.
The table shows errors under `history record` at 4,000 requests per second on 10+2, on four CPUs, one run for each cell.

| Signals or load | Killed members | 2b91b97 | With the fix |
|---|---|---|---|
| Each disk runs 2 ms in every 1.2 s, for 4.4 s | 2 | 70, after 3.4 to 4.2 s: **the pattern of run 9303** | 72, the same |
| Each disk runs 2 ms in every 0.6 s, for 4.4 s | 2 | 0 | 1, after 4.7 s |
| SIGSTOP of the controller, or of every process, for 4 s | 2 | 0 and 0 | |
| SIGSTOP of the controller for 6 s | 0 | **27** | 0 |
| SIGSTOP of every process for 6 s | 2 | **41** | 0 |
| Every process runs 2 ms in every 0.6 s, or 1.2 s, for 5 s | 2 | **16** and **68** | 0 and 0 |
| Every process at nice 19 beside 16, or 48, busy loops for 5 s | 2 | 92 and 23 | 42 and 0 |

## A pause failed requests

A request's deadline ran on while the controller was paused. After a pause longer than `io_timeout`, a request in flight failed
although its disks had answered, or because the lease was not yet renewed. The campaign could not see this, because it excuses errors
that overlap a pause of a controller.

| Option | Verdict |
|---|---|
| A clock that stops in a pause | The lease needs real time, so every use of time would have to choose between two clocks. Not built. |
| A new timeout after a pause | A short pause during an outage would nearly double the time to an error. Not built. |
| Add the paused time to the deadline | Chosen. `PauseDetector` gets a heartbeat from every thread each quarter of `absence_timeout`. A request consults it only after three quarters of its timeout. |

`PauseTest` then found a second defect. A checkpoint write waited in two steps, to survive one pause. Two pauses 50 µs apart used up
both, and all four working disks were disconnected. The wait now has ten steps. Removing either fix fails the test. Admin operations and
NBD handshakes with the disks still count paused time; a handshake that times out is repeated.

## Coverage

- The default load of 400 requests per second and volume stays below the 10,000 at which the rebuild threads take over from the
  foreground threads. Runs with `--rate 4000` cover both, and the changes between them.
- Five edits of a clean recorded history were each reported: a read changed to zeros, to an older write and to one zero sector, a
  checkpoint changed to 0, and the removal of the `excess_loss` periods.
- The campaign's scratch volumes are 8 MiB. A separate script created a volume of all free space (323 MiB, pinned 4+2) beside fio
  at up to 15,000 writes/s, allocated it with 512-byte writes, compared every byte, filled it, closed its connection with writes in
  flight and deleted it. Every second cycle also compared without two disks, and every third killed the controller after the
  deletion. No byte was wrong in 29 cycles (13 on 2b91b97, 16 on 6d59e03).
