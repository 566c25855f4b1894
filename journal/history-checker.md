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
although its disks had answered, or because the lease was not yet renewed. The campaign could not see this, because it excused errors
that overlapped a pause of a controller. It now subtracts the pause from the reply time, and excuses no error for it.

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

## The check of 4c460d6

The 16 campaigns (seeds 9303 and 9501 to 9515) had no violation in 4,142 faults, 849 kills of the active controller, 5,201,463 reads and 5,106,265 writes.
Their slowest reply took 4.51 s. The release streams on 10+2, 4+2 and 2+1 wrote 120, 125 and 90 GB under 106, 104 and 98 faults, with no violation and a
slowest reply of 3.59 s. Of 200,000 simulator seeds, 199,999 passed. [The results](runs-of-version-1.0.0.md#fault-campaigns) list the other runs.
No failed run was repeated, except to trace it. Two runs of the stream client were started
again because the script had not passed the geometry to `ecvol format`. `scripts/mutate` detected all 40 mutations. Two checks failed.

**Simulator seed 94005, 5+4: `volume create` timed out with one slow member.** The request needed the space of a volume that had just been deleted.
Member 0 was catching up and delayed operations by up to 1.5 absence timeouts. It lost its session about every 130 ms and had a new one within 10 ms.
Timeouts in the simulator are a tenth of the defaults. The times are from a copy with trace output in `Catalog::free_extents`.

| After the deletion | Step |
|---|---|
| 94 ms | The creation starts, with a timeout of 450 ms. |
| 363 ms | The last lane is trimmed, after the member's third new session. A new session repeats the home writes that have not settled. |
| 544 ms | The creation fails with `UNAVAILABLE`. |
| 607 ms | `Array::zero_rows` gets its fences. They wait for rebuild windows, and only the slow member had any. |
| 620 ms | The extents are free. The repeated creation succeeds, and the rest of the run passes. |

No data is affected, and P1 to P5 say nothing of volume changes. The simulator is stricter, because it accepts no error with at most p members
lost. The cause is the reconnection backoff: it began at 3 ms, while each session held the tails for an absence timeout.
A member that is out of sync never lags enough for an eviction, because its writes are omitted after each session. A repeated timeout now
leaves the member out for an absence timeout (`MembershipTest.MemberThatTimesOutAgainIsLeftOutForAnAbsenceTimeout`). The other option, extending
the creation's deadline, would have needed a weaker check.

**Two late replies across machines.** They came 100 s after the last fault, on one connection, while the other connections' reads took at most 1.9 s.
The controller's socket to the proxy had 1,618,596 bytes in its send queue and an unchanged acknowledged count for 3.6 s of samples, while its
retransmission timeout rose from 284 to 2,208 ms. It had delivered 32 MiB, and the late read was the connection's 33rd. So the controller had answered,
and one segment was lost several times. The controller's machine retransmitted 110 segments a second then, at a round trip of 45 ms. The rebuild's
share of that congestion was not measured. The bound of the checker is unchanged.

**The campaign hardly offloads.** The guess was that `--large-write-interval 300ms` on one volume would exercise the helper threads. Those runs offloaded
fewer records than the default load of the same geometry, probably because a small write suspends offloading for 10 ms. A client with only large writes
offloaded about 1,000 records a second.

### Review of the changes to fault tests since 0862f7b

| Change | Verdict |
|---|---|
| A term may end on the promise of a failed takeover ([decision](needless-failovers.md)) | The old check was wrong for this case: M4 requires the controller to stop, and the check forbade the resulting abort. The excuse needs the disks' real state, a recent read of the promise and service within the reply bound. It applied in 5 of 200,000 runs. |
| After that failover every member counts as lost until it has been in sync for 40 ms | It also excuses other errors and another end of a term in that period, exactly as after an injected controller fault. |
| Any other end of a term without a cause fails | Stricter: the old check needed a request to notice it. The mutations `P4-takeover` and `P4-failover` are detected. |
| `check_error` polls the status again after `kAborted` | It applies the same condition as before to a newer status, and the poll fails the run if the term ended without a cause. |
| A third of the campaign's write-zeroes requests are trims | They must read as zeros too, and the random choices are unchanged. |

No other limit, timing, workload or seed of an existing test changed.

## The check of 1d3f5c6

The only change to the engine since 4c460d6 is the backoff after a repeated session timeout. The simulator, the 16 campaigns (seed 9303 again, the others
plus 100) and three streams (seeds 9616 to 9618, 420 s) ran once each. `ecvol-bench` and `ecvol-disk` were builds from before 0e999cf; their own
directories have not changed since. All 200,000 seeds passed, 94005 included; 12 had a failover on a promise, against 5 before. The streams passed. Two campaigns failed, and neither was repeated.

**Campaign 9613, 10+2 on 128 MiB disks: ten `late_reply`.** Every disk added up to 8.7 ms per request, a scrub was repairing media errors on two members,
and member 3 was emptied twice and swapped addresses with member 5.

| Write to volume 0 | Sent | Acknowledged |
|---|---|---|
| 33.1 MB | 125.05 s | 127.62 s |
| 33.6 MB | 125.35 s | 129.95 s |
| 19.0 MB | 125.43 s | 130.73 s |

The third was late, as were nine small writes of that volume that completed with it. No request failed, no read took over 0.7 s, and the CPUs were at least 74% idle.
The volume kept committing, which is the overload case of the promises. The new backoff did not apply: every reconnection took under 0.15 s.
The first guess was a wait for journal space. The limit is the journal's window instead: one segment is in flight, which is 128 KiB on such disks and
4 MiB on real ones. On an idle set with 8 ms of added latency, one 32 MiB write ran at 14, 28 and 146 MB/s on disks of 128 MiB, 256 MiB and 4 GiB.
The checker's bound is unchanged, and the run counts as failed.

**Campaign 9615, 4+3: one `checkpoint_regression`.** Member 6 was being copied to disk0, and member 2 was offline on disk2, which had been emptied.

| Time | Step |
|---|---|
| 225.84 s | disk0 is killed. The checkpoint stays at 67,633,152 bytes. |
| 227.31 s | The campaign exchanges the files of disk0 and disk2. |
| 227.333 s | disk0 listens, with the empty file. |
| 227.356 s | disk2 listens, with the partial copy. In the same millisecond the controller, whose search had not found the copy, logs `member_reset` for the incoming slot. |
| 228.99 s | The copy onto the empty disk finishes, and member 6 is in sync. |

The controller did what M2 prescribes for an empty disk, and the cursor of no disk moved back. The path is `connect_slot`, which the fix does not touch.
The recorder identifies a target by the member's UUID and the incoming address, and neither changed. The campaign had recorded the reset for member 2 only.
The checker is unchanged. To tell the disks apart it needs the incoming disk's UUID. A delay before `reclaim_disk` would narrow the race but not close it.

**Review of the fix.** It changes only the delay before a reconnection, which still ends within a quarter of the lease once more than p members are lost.
The commit adds one test and changes no existing one. The condition is wider than its name: it also holds for a session that ends for any other reason
after one to four absence timeouts, if a failed connection attempt preceded it. That member is then left out for 1 s instead of at most 375 ms.

## The stopped check of e5f7bf1

Its review found that one rebuild took every turn of the pacer, so a starved replacement that flapped lost its rebuild to a spare. The check was stopped
after 16.6 core-hours. Campaigns 9605, 9606, 9610 and 9615 had passed, and the other 15 had no verdict. The review found no existing check weaker
since 7fe0b0d, and noted that the absence check shares the engine's exception for failed sessions. 07aa809 is the fix.

## The check of 07aa809

The 16 campaigns of 1d3f5c6 with the same seeds, three with spares, one with each sanitizer build and the simulator ran once each, in 30.7 core-hours.
All 21 campaigns passed, 9613 (slowest reply 2.40 s) and 9615 included. A seed does not fix the timing, so that does not show that their races recurred.
The streams, the recording across machines and the long rebuild were not repeated, and offloaded records were not sampled.

**Seed 150409, 3+2: a spare after 0.21 s, with a `spare_timeout` of 0.3 s.** The replacement of member 2 was full, and its cursor was 0.

| Session ends | Cause | Engine's count of failed sessions | The absence check's |
|---|---|---|---|
| 0.908 s | The rebuild is paused for the first part of the session. After the resume, the first window gets "no space". | 1 | 0 |
| 1.020 s | No space | 2 | 1 |
| 1.165 s | No space | 3 | 2, restarts the timeout |
| 1.308 s | No space | 4 | 3 |

The spare was activated at 1.374 s. The check follows docs/configuration.md, where a session fails only if the rebuild was not paused. The engine used to
count a session at its start, so `reset_failed_sessions` cancelled it. It now counts at the first window, after that reset. By the code, the same holds
for a session that starts while more than p members are lost, or while the disk has every row. The error is one session.

**Review of the fix.** The pacer's queue is correct: every call advances it, also a cancelled one, and only a started window is counted. The three tests of
starvation pass. Counting a session only from its first window causes two more regressions. A probe on the `FailingDiskTest` fixture filled the disk
after 500 - 37 i ms of rebuild under load, for i from 0 to 11, and waited 20 s for the spare. The fixture caps the rate at one window in 125 ms.

| Full disk | Stores a part of refused writes | Seconds until the spare, engine of e5f7bf1 | Engine of 07aa809 |
|---|---|---|---|
| Replacement | No | 0.35 to 0.68 | 0.87 to 0.99 |
| Replacement, cap removed when it fills | No | 0.35 to 0.57 | 0.42 to 0.80 |
| Replacement beside another rebuild | No | 0.34 to 0.68 | **2.44 to 2.70** |
| Copy target whose source dies | No | 0.36 to 0.48 | **None in 6 of 12**, else 0.81 to 0.93 |
| Copy target whose source dies, cap removed | No | 0.32 to 0.36 | 0.40 to 0.51 |
| Replacement (the old test's disk) | Yes | 0.57 to 12.35 | None in 6 of 12, else 1.47 to 5.71 |
| Copy target whose source dies | Yes | None in 1 of 12, else 0.44 to 5.99 | None in 4 of 12, else 1.71 to 13.49 |

- **No spare.** With i = 3, the copy target lost 186 sessions to "no space" with a count of 0. Catch-up behind the cursor got 179 turns and the rebuild none,
  because each session ended before a second turn. `repair_marked_rows` calls `record_window_start` only after the rebuild. So catch-up can still starve the
  rebuild of its own disk: the order of the queue does not outlast a session.
- **A late spare.** Beside another rebuild, the full disk's sessions ended before their turn, until that rebuild had finished.
  Both cases ignore a session that the disk itself ended with an error. The default pacer beside another rebuild was not probed.

**Review of the changed test.** The old `SpareReplacesAFullDisk` was wrong. Its disk allocated blocks while it was full, so the cursor advanced, which by the
documented rule keeps the disk. On the old engine it exceeded the test's 3 s bound at 4 of the 12 fill times. The new test has the same assertions, timing, load
and seed. It fails under `P5-failing`, and its scenario meets the bound at all 12 fill times on both engines, so it is as strict.
`CopyOntoAFullDiskIsCancelledAndItsMemberGetsTheSpare` still has the old disk and passes by its timing. With the new disk and several fill times, its scenario shows
the missing spare.

## The check of bd3d219

The simulator's 200,000 seeds and the 19 release campaigns of 07aa809 ran once each, in 30.9 core-hours, and all passed. The sanitizer campaigns, the streams,
the recording across machines and the long rebuild were not repeated.

**The fix works for a full disk.** The probes of 07aa809 were rerun, with three more. The table has the seconds until the spare, over 12 fault times.
The last column changes the simulated disk's "no space" to `kUnavailable`, which `classify_error` returns for a block device's `EIO` and failed flush.

| Disk | "No space" | `kUnavailable` |
|---|---|---|
| Replacement | 0.35 to 0.68 | 0.87 to 0.99 |
| Replacement, cap removed | 0.35 to 0.57 | 0.42 to 0.80 |
| Replacement that fills as a pause ends, with the absence check | 0.45 to 0.70 | 0.56 to 0.71 |
| Replacement beside another rebuild | 0.34 to 0.61 | **2.44 to 2.70** |
| Replacement beside another rebuild, cap removed | 0.34 to 0.60 | 0.41 to 0.60 |
| Copy target whose source dies | 0.36 to 0.48 | **None in 6 of 12**, else 0.81 to 0.93 |
| Copy target whose source dies, cap removed | 0.32 to 0.36 | 0.40 to 0.51 |
| Replacement that stores a part of refused writes | None in 6 of 12, else 0.57 to 5.71 | None in 6 of 12, else 1.47 to 5.71 |
| Copy target that does so, and whose source dies | None in 2 of 12, else 0.44 to 13.49 | None in 4 of 12, else 1.71 to 13.49 |

Where the last two disks got no spare with "no space", their rebuild had finished, and progress keeps a disk.

**`kUnavailable` does not only mean a lost connection.** `run_session` exempts a session that ends with it before its first window.

- **`EIO`.** The last column equals the figures of 07aa809, and 18 of the 24 `FullDiskTest` cases fail with that error code. No real device was tested.
- **A timeout of a checkpoint write.** `DiskHandle::execute_requests` reports it as `kUnavailable`, whereas a channel's timeout is `kAborted`. A replacement whose
  writes beyond the superblock time out got no spare in 1 of 12 runs, one after 17.94 s in another, and one after 0.87 to 1.44 s in the rest. In the first,
  the checkpoint's timeout ended 94 of 95 sessions. Without the cap it took 0.76 to 1.29 s.

**Review of the changed tests.** No assertion, limit, load or seed is weaker, and the old scenario of `P5-survivors` remains as a test. But `P5-paused`,
`P5-survivors` and `P5-complete` each remove two guards, so their detection no longer shows that the named guard is tested. With only that guard removed,
all 657 simulator tests pass for `P5-paused` and for `P5-complete`. The test of `P5-survivors` still fails. By the code, the two guards matter by themselves since bd3d219,
for a session that ends with an error or a timeout. The early spare of seed 150409 has no directed test.

## The check of 9354259

The simulator's 200,000 seeds and the 19 release campaigns ran once each, in about 27 core-hours, and all passed. The sanitizer campaigns, the streams,
the recording across machines and the long rebuild were not repeated.

**Both defects of bd3d219 are fixed.** Its probes were rerun, with 12 fault times each. With `kUnavailable` every figure now equals the "No space" column above.
The disk whose writes beyond the superblock time out gets its spare after 0.65 to 1.06 s. No real device was tested.

The probes' full disk also refuses new blocks of the state log, so checkpoints end most of its sessions. With a writable state log, both error codes again give equal
figures: 0.64 to 0.76 s for a replacement, 0.63 to 0.77 s for a copy target and 0.79 to 3.31 s beside another rebuild. In the two slow runs that were sampled, sessions
outlasted the `spare_timeout` of 0.3 s, and such a session has not failed by the documented rule.

As before, a full disk that stores a part of each refused write can finish its rebuild and go without a spare for the probe's 20 s: in 8 of 24 runs,
and in 12 of 24 with a writable state log. It still loses about 90 sessions in that time, and is not in sync at the end.

**Review of the changed tests.** No assertion, limit, load or seed is weaker. `P5-paused` and `P5-survivors` remove one guard each and are detected.
Parts of the fix were reverted singly, and `FailingDiskTest.*` and the two new `FullDiskTest` cases were run:

| Change | Result |
|---|---|
| The checkpointer decides by the error code | Detected |
| The checkpointer never reports a lost connection | Detected |
| `DiskHandle` does not record its timeout | Detected |
| `Channels::finish_request` decides by the error code | **Not detected**, and no probe's figure changes |

`P5-complete` still removes two guards. `Channels::connect_channel` still decides by the error code, so by the code a handshake's timeout counts as a lost connection.

## The check of version 3.0.0

It checked P1 to P7 and the single writer, first at cc6e770 and its next commits, and then at 15246b2. **No run returned wrong data. At 15246b2 no block was lost,
but 13 of 20 campaigns failed.** They ran ten at a time beside builds, with no idle CPU and a load average of 140 to 250, so they do not test the time bounds.

### Across machines

`scripts/record-machines record DIR HOST HOST` ran against 10+2 members on 13 disk machines, with the shipped HAProxy configuration. Each cell has cc6e770, then 15246b2.

| Options | Faults | Slowest reply | Result |
|---|---|---|---|
| `--duration 260s --max-failovers 2` | A rebuild on links of 1 Gbit/s; power loss of a disk, the replacement and the active controller; partitions of one and two disks and of either controller | 2.5 s, 1.9 s | Both pass, with no error and two failovers. The rebuild resumed, and took 101 s and 99 s. |
| `--duration 200s --max-failovers 1 --volumes 4 --max-request-size 1MiB` | 10% packet loss at two disks, the client and the controller in turn; a proxy 60 to 80 ms away; one power loss of the controller | 3.3 s, 3.3 s | No violation, no error and one failover. **Both exit 1**, because HAProxy also marked the active controller as down once, after its checks had timed out. |
| `--duration 110s --max-failovers 3 --volumes 4 --beyond-parity` | Three disks cut off, with a proxy 40 to 50 ms away; power loss of all storage machines, of which two disks return late | 3.4 s, 3.4 s | Both pass. Errors occurred only during the cut. |

Meanwhile `qemu-io` wrote with the printed settings on two more hosts. A live writer kept its volume through both failovers. A cut-off writer lost it
after 5.2 s to another label, and at once to its own label. All its later writes failed, also after a failover.

### Unreadable sectors during a double rebuild

On a 4+2 set under `history record`, eight blocks of a survivor got a fault of `ecvol-disk control`. These rows have p + 1 losses, which `history check` cannot know,
so it exits 1. Each failed request was therefore compared with `ecvol bad-block list`.

| Fault | Result |
|---|---|
| `media-error` or `io-error`, permanent | Only requests that overlap a bad block fail. |
| `io-error` for 25 s | The same. The blocks return with the retry after 64 s. |
| `media-error` for 25 s | **Two blocks were lost**, because a small write to their row replaced the unreadable parity. Fixed by 3c5bb30. |
| `read-timeout` for 25 s | **Open.** The journal fills while a window waits for the sector, and each end of the session expires the old requests. In two runs, 133 and 179 requests failed, and 54 and 123 took over 5 s. |

### Campaigns

The command is `ecvol-bench campaign DIR --seed SEED OPTIONS`. The first nine had the seeds 91001 to 91008 and [85003](#open-at-887ed7a), and seven passed.
The stall of 85003 did not recur, but that run stopped early, after 474 s.

| Seed | Failure | Cause |
|---|---|---|
| 85003 | 142 `unexpected_error` | A controller that was [deposed during a pause](timeouts.md) failed its requests. Fixed by 15246b2. |
| 85003 | 24 bad blocks | The campaign looked before their retry, and all returned on a copy of the disks. It now waits for 20 s after transient errors. |
| 91002 | `checkpoint_regression`; 3 `late_reply` | The recorder forgot an injected reset when a replacement became a copy's target (fixed by 7377da3). A 32 MiB write took 6.7 s on the overloaded machine. |

Seeds 92001 to 92020 ran once at 15246b2, on sets from 2+1 to 10+2, five with spares and five on loop devices: 1,825 faults, 1,954,091 reads and 1,667,633 writes.
Five stopped before their final read-back.

| Seeds and options | Failure | Cause |
|---|---|---|
| 92002 (`--data 10 --disk-size 128MiB`), 92014 (`--data 2 --parity 1 --volumes 2`) | A scrub found corrupt rows | It counted the rows of injected transient errors, which all returned. The campaign now requires a clean second scrub. |
| 92001, 92003 | A scrub was refused | A member was switching to its finished copy, which the status shows as healthy. Fixed by 742fe53. |
| 92001 (the options of 85003, with 100 faults), 92011 (`--rate 2000 --max-request-size 1MiB`) | 20 `unexpected_error` | **Open, cause unknown.** Requests timed out for about 20 s after transient media errors, once after a takeover and once during a double rebuild. Two directed runs, with and without a restart, recovered within 3 s. |
| 92006 (`--data 4 --parity 3 --spare-timeout 2s`) | 1,434 `unexpected_error` | **Open.** A stalled, closed connection still counted as alive after 1 s, so its client was fenced as a `duplicate_writer` for the load's last 11 s. |
| 92001, 92002, 92004 to 92007, 92009, 92016, 92017 | 171 `late_reply`, of up to 6.2 s, and 10.8 s in 92005 | Probably the overload. In six of the runs the first one was a request of 11 to 32 MiB. |
| 92005 | A scrub had not ended 120 s after the last fault | Probably the overload. Other episodes took up to 97 s to end. |
| 92020 | `service_not_resumed` after 10.5 s | Three takeovers beside a hung drive. The first two terms were killed within 0.7 s of their recovery. |

## The second check of version 3.0.0

It checked P1 to P7 at 38d7d38. **No run returned wrong data or a late reply, but 2 of 20 campaigns lost acknowledged data.** Both losses followed about a second of
transient media errors on more than p members. The single writer was covered only by the labelled clients. No sanitizer build and no real drive was used.

### Campaigns at 38d7d38

The command is `ecvol-bench campaign DIR --seed SEED --faults 100 OPTIONS`. Each ran once, four at a time beside the simulator, at a load average of 15 to 75 on 32 CPUs.
Together they had 367 kills of the active controller, 2,200,072 reads and 1,983,172 writes. The 18 that passed had 1,883 faults.

| Seed | Options | Slowest reply | Result |
|---|---|---|---|
| 93001 | `--data 10 --disk-size 128MiB --volumes 8 --rate 2000 --max-request-size 1MiB` | 4.5 s | Passes |
| 93002 | `--data 10 --disk-size 128MiB` | 2.3 s | **99 bad blocks, 160 `unexpected_error`** |
| 93003 | `--data 10 --disk-size 128MiB --spare-timeout 2s` | 1.9 s | Passes |
| 93004 | `--spare-timeout 2s` | 0.8 s | Passes |
| 93005 | `--data 6 --parity 4 --disk-size 128MiB` | 4.1 s | Passes |
| 93006 | `--data 4 --parity 3 --spare-timeout 2s` | 3.4 s | Passes |
| 93007 | `--data 4` | 3.4 s | Passes |
| 93008 | `--data 10 --disk-size 128MiB --loop-devices` | 1.6 s | Passes |
| 93009 | `--data 5 --parity 3 --disk-size 128MiB` | 3.4 s | Passes |
| 93010 | `--loop-devices` | 1.0 s | Passes |
| 93011 | `--rate 2000 --max-request-size 1MiB` | 3.6 s | Passes |
| 93012 | `--data 3 --disk-size 128MiB --volumes 3 --spare-timeout 2s` | 0.9 s | Passes |
| 93013 | `--data 3 --disk-size 128MiB --volumes 3` | 2.5 s | Passes |
| 93014 | `--data 2 --parity 1 --volumes 2` | 0.6 s | **2 bad blocks** |
| 93015 | `--data 8 --disk-size 128MiB` | 3.2 s | Passes |
| 93016 | `--volumes 1 --rate 50 --large-write-interval 300ms` | 1.6 s | Passes |
| 93017 | `--data 4 --parity 1 --disk-size 128MiB` | 0.9 s | Passes |
| 93018 | `--loop-devices --spare-timeout 2s` | 3.4 s | Passes |
| 93019 | `--loop-devices --data 2 --parity 1 --volumes 2` | 3.4 s | Passes |
| 93020 | `--loop-devices --data 4 --parity 3 --disk-size 128MiB` | 1.3 s | Passes |

**93014 lost an acknowledged write.** Members 0 and 2 of 2+1 had media errors for 1.1 s during a scrub. A write of three blocks followed 2.3 s after their end, while member 0
was paused, and the controller was killed 0.5 s later. The write was read back once, and then two of its blocks became bad. Neither a restart nor a scrub of a copy restored them.
On the disks, the other data block of each row is right, member 0 has zeros, and the parity is marked for repair. That parity decodes to the write if the other block is taken
as zeros. So the destage had encoded a placeholder, and the parity was the write's only copy when the other block returned and contradicted it.
Commit 1e5a94c [narrows this](unreadable-blocks.md#a-write-to-a-bad-block-whose-member-is-absent).

**93002 lost blocks in an episode with faults on only p members.** The previous episode gave three members media errors for 1.1 s during a takeover, which discarded the checksum log.
The set was `healthy` and passed `ecvol check`, but its checksums were recomputed only 13 s after the loss. Meanwhile member 0 misdirected writes, and the first block was bad 0.3 s later.
One corrupt member therefore suffices: without an entry, a stale data block cannot be told from parities that all missed a write. Member 5 then misdirected writes too, and member 0 was replaced.
On a copy, `bad-block resolve --use decoded` accepted the 24 blocks of member 5, whose content was not compared, and refused the 75 of member 0 for lack of a candidate value.
Commit 0e3dd2a makes the takeover wait 3 s for the log, which removes this trigger and not the fault.

The campaign still assumed that the checksum table is last, so its `checksum_table` region missed the table, and only the wider regions hit it. Fixed by 0c533ed.

### Campaigns at 1e5a94c

Eight campaigns ran once after those commits, two at a time at a load average of 62 to 155. All passed, with 848 faults, 601,855 reads and 518,298 writes.
That is weak evidence for the fixes: a seed does not fix the timing, and only 25 of the faults were transient media errors. The runs of the next two sections were not repeated.

| Seed | 93002 | 93014 | 93031 | 93032 | 93033 | 93034 | 93035 | 93036 |
|---|---|---|---|---|---|---|---|---|
| Options of | 93002 | 93014 | 93003 | 93014 | 93008 | 93007 | 93017 | 93013 |
| Slowest reply | 3.5 s | 2.5 s | 1.8 s | 3.4 s | 2.6 s | 3.5 s | 3.7 s | 3.7 s |

### Hung drives and hung reads

| Run | Result |
|---|---|
| `campaign --seed 93021 --loop-devices --hang-duration 90s --rate 4000` | Passes, with no error in 495,617 reads, 522,928 writes and 15,776 trims. The slowest reply took 1.1 s. |
| [A double rebuild](#unreadable-sectors-during-a-double-rebuild) with a permanent `read-timeout` | No write failed, and each of the 6,398 failed reads overlaps a bad block. The slowest reply took 2.3 s. |
| The same for 25 s | No write failed, and each of the 9 failed reads overlaps a bad block. Every block returned, and the slowest reply took 3.4 s. |

### Across machines at 38d7d38

`scripts/record-machines` ran against 10+2 members with the shipped HAProxy configuration, and both controllers had links of 1 Gbit/s. Each recording ran once and passed.

| Options | Faults | Slowest reply | Errors | Failovers | Evictions |
|---|---|---|---|---|---|
| `--duration 260s --max-failovers 2` | A rebuild, which resumed and took 100 s; power loss of a disk, the replacement and the active controller; partitions of one and two disks, of the standby and, during the read-back, of the active controller | 2.9 s | 0 | 2 | 2 |
| `--duration 200s --max-failovers 2 --volumes 4 --max-request-size 1MiB` | 10% packet loss at two disks, the client and the controller in turn; a silently dead controller; a controller's power loss with the proxy 60 to 80 ms away | 1.8 s | 0 | 2 | 2 |
| `--duration 110s --max-failovers 1 --volumes 4 --beyond-parity` | Three disks cut off for 12 s, with the proxy 40 to 50 ms away; power loss of all storage machines, of which two disks return late | 3.5 s | 6,378, during the cut and up to 0.6 s after it | 1 | 0 |

Each failover followed an injected fault of the active controller. An eviction disconnects all volumes at once, so the histories check the script's count: three or more volumes
had disconnected requests in one second only at those five faults. Under packet loss, HAProxy once marked the active controller as down for 0.2 s, with no such disconnection.
The old count would have failed that run. The new one would miss an eviction only if one controller came up twice in a row while the other also answered as active.

### Review of the changes to tests from 5169a23 to 927d857

These verdicts are from reading. No mutation was run.

| Change | Verdict |
|---|---|
| `S4-outage` also removes `was_blocked` | **Weaker.** It removes two guards, so it no longer shows that a test needs `has_excess_loss()` in `are_writes_blocked`. |
| Directed simulator tests set `is_checksum_table_last` | As strict, but **no longer the default layout**. Only `checksum_test.cc` and half of the random runs have the table first. |
| The witness tests' `cut_power` discards pending writes | The assertions are the same, and it now does what its comment says. It is narrower: these tests no longer meet a delayed write that completes or tears. |
| `LostRecordTest` does the same | As strict. Its cases require that the delayed checkpoint is lost, and it has eight seeds for one. |
| `TrimsAreBoundedAndDoNotDelayReads` expects 8,192 running trims for 32 | The product's bound is looser. The test is still exact, and still checks the reads. |
| `SilenceTest` passes over a write instead of a read | As strict for writes. A hung read no longer ends the session, which `HungReadTest` covers. |
| `record_width_test.cc` replaces `shared_commit_test.cc` | The two fault tests are as strict. The block count test has the same ratio at a load of 32 for 48. The test of lone writes went with the commit threads. `J11` now has only a test of `is_trimmed`. |
| `test_local_drives.py` accepts an eviction for an absence | As strict for its purpose, that the fault took effect. It also requires a resynchronization. |
| `test_runbook.py` zeroes the removed table | As strict. Only the setup changed. |
| `VolumeArea` | As strict: it has the same blocks when the table is last. |
| `FirstReadAfterTheMediaErrorsSucceeds` | Stricter: it permits neither a failed read nor a wait. |
| `test_haproxy.py` | Stricter: 16 new connections in a row must succeed, without a retry. |
| `Monitor` and `add_transient_media_errors` | Stricter: the excuses for errors and for superblock faults end sooner, and media errors now hit the table beside a distrusted member. |
| `scripts/mutate`; the other mutations | Stricter for skipped tests. `A7-delay` and `J4` name other tests for the same edits, and the rest follow changes of names or code. |

## Results of earlier commits

All runs shared a 32-core AMD EPYC virtual machine with builds and other tests. The disks were files in `/dev/shm`.

### Random faults

Release builds on 24 CPUs, two to five runs at once, at a load average of 15 to 62. No run returned wrong data, and each passed
`ecvol check` and the read-back without p disks. **Two of the eleven runs failed a P4 check.** "Pinned" adds the production
defaults that a local cluster turns off: `--controller-argument=--set=resources.pin_threads=true
--controller-argument=--set=resources.background_poll_duration=200us`.

| Commit | Options | Set | Faults | Kills of the active controller | Reads | Writes | Slowest reply | Violations |
|---|---|---|---|---|---|---|---|---|
| 6d59e03 | `--seed 9321 --faults 200 --data 3 --disk-size 128MiB --volumes 3` | 3+2 | 210 | 39 | 91,020 | 83,253 | 3.38 s | None |
| 6d59e03 | `--seed 9322 --faults 200` | 4+2, pinned | 208 | 38 | 159,642 | 153,702 | 3.38 s | None |
| 6d59e03 | `--seed 9323 --faults 200 --data 10 --disk-size 128MiB` | 10+2 | 211 | 45 | 178,827 | 174,853 | 1.16 s | None |
| 6d59e03 | `--seed 9324 --faults 200 --data 2 --parity 1 --volumes 2` | 2+1 | 208 | 35 | 68,976 | 64,814 | 3.39 s | **162 `write_without_quorum`** |
| 6d59e03 | `--seed 9311 --faults 200 --data 10 --disk-size 128MiB --volumes 8 --rate 4000 --max-request-size 1MiB` | 10+2, pinned | 207 | 39 | 1,498,447 | 1,566,186 | 3.38 s | None |
| 6d59e03 | `--seed 9312 --faults 200 --data 6 --parity 4 --disk-size 128MiB` | 6+4 | 208 | 25 | 104,104 | 99,567 | 3.41 s | None |
| 2b91b97 | `--seed 9301 --faults 255 --data 3 --disk-size 128MiB --volumes 3` | 3+2 | 255 | 51 | 105,134 | 97,619 | 3.90 s | None |
| 2b91b97 | `--seed 9302 --faults 255` | 4+2, pinned | 255 | 51 | 156,066 | 146,483 | 3.74 s | None |
| 2b91b97 | `--seed 9303 --faults 255 --data 10 --disk-size 128MiB` | 10+2 | 258 | 43 | 147,545 | 139,189 | 4.24 s | **25 `unexpected_error`** |
| 2b91b97 | `--seed 9304 --faults 255 --data 2 --parity 1 --volumes 2` | 2+1 | 257 | 61 | 86,457 | 80,771 | 1.19 s | None |
| 2b91b97 | `--seed 9305 --faults 200 --rate 4000 --max-request-size 1MiB` | 4+2, pinned | 204 | 48 | 730,221 | 758,425 | 3.38 s | None |
| Total | | | 2,481 | 475 | 3,326,439 | 3,364,862 | | |

| Failed run | Cause ([journal](#two-failed-p4-checks)) |
|---|---|
| 9324 | A defect of the campaign, since fixed. It started a current copy of a killed member at another address, and still counted that member as unreachable. The writes had k members. |
| 9303 | The whole machine ran very slowly for 5 s, as the three concurrent runs show, while p members were killed. The other disks were silent for longer than `absence_timeout`, so more than p were unreachable, and requests failed after 3.4 to 4.0 s as P4 requires. The campaign counts only injected faults. Starving the disk processes reproduces it; what slowed the machine is unknown. |

Those runs sent no trims. Commit 9d5b642, with `--seed 9401 --faults 200 --data 10 --disk-size 128MiB` on four CPUs, had no violation
in 211 faults, 138,184 reads, 131,381 writes, 7,918 write-zeroes and 3,931 trims. Its slowest reply took 3.39 s.

The rebuild threads rebuild only above 10,000 requests per second, so only the runs with `--rate 4000` cover them. Run 9311 exceeded
that rate in 127 of its 238 seconds.

**The 5 s reply bound needs CPU time.** At a load average of 70 to 180, five of eight runs of earlier commits (1,670 faults)
had replies of 5.0 to 7.1 s, each during a write of 19 to 32 MiB, and one such read failed after 4.7 s for an unknown reason.
None returned wrong data. The worst case was a defect that is fixed; the others are
probably overload, to which the campaign applies the bound although the [promises](../docs/promises.md) exempt it.

| Other builds | Faults | Result |
|---|---|---|
| ASan and UBSan, commit c46eda5, `--seed 7` | 202 | No report and no violation |
| TSan, commit ead2d6f, `--seed 21 --rate 200 --disk-size 128MiB --max-request-size 8MiB` | over 110 | No report and no wrong data, but **the run failed**: within one 13 s period, 17 requests took 5.0 to 5.9 s and one got an error. A disk without a fault was silent for 1 s then, which suggests CPU starvation; the cause is not established. |
| `ecvol-disk` changed to ignore FUA, and changed to ignore flushes | | Both caught within 12 s |

### Takeover with a slow disk

Seconds from the active controller's SIGKILL to the first successful write, under 500 requests per second. The rows with a slow
disk in sync precede commit ac57941, since which recovery does not wait for that disk; [the later runs](runs-of-version-1.0.0.md#real-size-several-machines-and-a-fleet) have later times.

| Commit | Set | Slow disk | One standby | Two standbys | One standby, and the killed controller restarts |
|---|---|---|---|---|---|
| 8a2595c | 4+2 | 600 ms | 4.6 | 4.5–4.7 | 4.5–5.4 |
| 8a2595c | 4+2 | 850 ms | 6.0–6.1 | 6.1–6.2 | 6.0–6.3 |
| 8a2595c | 3+2, another disk cut off | 600 ms | 4.5–4.7 | 4.6–4.9 | 4.5–4.6 |
| 8a2595c | 3+2, another disk cut off | 850 ms | 6.1–6.3 | 6.2 | 6.0–6.3 |
| 8a2595c | 2+1 | 850 ms, offline | 0.9–1.3 | 1.1–1.7 | 1.0–1.1 |
| 8a2595c | 2+1 | 600 ms, offline | 0.9–1.0 | 3 of 342 runs never resumed | 1.0–1.1 |
| e90ef90 | 2+1 | 600 ms, offline | | 0.9–2.6 in 100 runs, median 1.2 | |

The other cells have three runs each. Commit 2ed0c80 fixes the runs that never resumed.

## Failures that are open with format version 2

This is the record of an independent check of commits `9eb1bdf`, `bb13c4e`, `8c83839` and `887ed7a`. **No run returned wrong data or lost an acknowledged
write. One campaign found a stall that breaks P7 and is only partly fixed, and some replies exceeded the bound of P4.** Each run had an 8-vCPU AMD EPYC
virtual machine to itself. No failed run was repeated, except to trace it.

### Open at 887ed7a

These were found at `8c83839` unless a row says otherwise. Only the first was tested again at `887ed7a`. The rules for
[journal space](journal-space.md) and [timeouts](timeouts.md) have since been replaced.

| Reproduction | Failure | Cause |
|---|---|---|
| `ecvol-bench campaign DIR --seed 85003 --faults 200 --data 10 --disk-size 128MiB --volumes 8 --rate 2000 --max-request-size 1MiB` (1 of 80 campaigns; a seed does not fix the timing) | P7, J4: 3,095 requests timed out in 120 s. Since `6d71927` the stall ends when the absent members return, but it lasts while p stay absent. | [A full journal and an undetermined row](#a-full-journal-and-an-undetermined-row). |
| The recording across machines | P4: 8 replies took 5.2 to 6.4 s, without an error. HAProxy marked the active controller as down twice without a fault, and closed no session. | All 8 belong to one volume and overlap a 32 MiB write in time, which took 6.4 s on the saturated link. |
| The same with 30 to 50 ms between HAProxy and the controllers, and three disks cut off (`9eb1bdf`, not repeated) | P4: 17 replies took up to 7.3 s. | Overlapping writes of proxied connections are confirmed one at a time, and the connection's later requests wait behind them. That took up to 3.8 s before the outage, and the errors came 3.5 s after it began. |
| `ecvol-simulate` with seeds 202578, 232367, 258416 and 288789 | P4: a request takes 0.52 to 0.65 s, against 0.5 s. | Each run has media errors beyond p, and other volumes commit meanwhile. Only the first was traced, at `9eb1bdf`: an unaligned write waits for earlier writes, and then fails. |
| Seed 287385 | P4: a write succeeds after 0.54 s beside one slow member. | The destage's progress extends its timeout. The promises permit that, and the simulator's bound does not. |

### A full journal and an undetermined row

Four takeovers in 10 s, with a rebuilding member and a member that had lost writes both cut off, left a nearly full journal. The last one replayed 855
intents, and two rows needed an absent member (W4). The replayed batch holds the tail until those rows get an intent of their own. `try_publish_solved_row`
reserved it above `intent_admission` and `carry_undetermined_rows` above `catalog_admission`, and only the trim of that batch can free such space.
Commit `6d71927` lowers both to the floor `intent`. These takeovers ran on copies of the failed run's disks, which were not kept:

| Members 6 and 7 | `8c83839` | `887ed7a` |
|---|---|---|
| Present | Healthy after 0.3 s | |
| Return after 3 s | Stalls: both rows are solved every 125 ms, and nothing is destaged | Healthy, and serves writes |
| Stay absent | | **Stalls** |

A reservation needs k members above its floor. In the last case exactly k are connected, and they have 38, 49, 54, 54, 54, 51, 4, 2, 9 and 37 free segments.
The floor is 6, so the 3 blocks of the carried intent are always refused. The repeated recoveries probably used the reserve of those two members.
[New rules for journal space](journal-space.md) have since fixed this stall.

### Runs

| Run | `9eb1bdf` | `bb13c4e` | `8c83839` | `887ed7a` |
|---|---|---|---|---|
| `ecvol-simulate --seeds 1-100000` | 6 fail | 5 fail | 1 fails | All pass |
| `ecvol-simulate --seeds 200001-300000` | 7 fail | | 5 fail | |
| 20 campaigns with `--faults 200`; first seed | All pass; 82001 | All pass; 84001 | 1 fails; 85001 | All pass; 86001 |
| Their faults; kills of the active controller | 4,080; 781 | 4,080; 802 | 3,967; 780 | 4,114; 813 |
| Their reads; writes | 7,467,939; 7,319,763 | 7,062,826; 6,847,716 | 6,072,111; 5,840,402 | 7,067,173; 6,756,524 |
| Their slowest reply | 3.70 s | 3.94 s | 4.998 s | 3.76 s |
| [A hang of 90 s](hung-drives.md#a-hang-of-90-s-under-heavy-writes), 3 runs | No error; 231 to 306 MB/s written | | No error; 214 to 269 MB/s written | |
| Garbage during a rebuild, 3 runs | No error | | No error | |
| Replay with lost members, 200 power losses | No error | | No error | |
| Disks of a diverged copy, 30 takeovers | No error | | No error | |
| Recording across machines | Passes; slowest reply 2.33 s | | 8 late replies | |

The campaigns cover 2+1, 3+2, 4+2, 4+3, 5+3, 6+4 and 10+2. Five of each 20 use loop devices, three use spares, two pin their threads, and five send 2,000
or 4,000 requests per second and volume. The other settings are the defaults. No sanitizer build and no real drive was used.

The next three scenarios run `ecvol-bench history record --fill --read-back` on eight volumes of a local set with `--volatile-cache`. Each ends with a
read-back without p disks, `ecvol check` and `history check`.

- **Garbage during a rebuild.** Two 10+2 sets and a 4+2 set of 768 MiB disks serve 8,000 requests per second. One disk is killed and rebuilt, and 1% of another's
  blocks are overwritten with random bytes meanwhile. Only that member counted checksum errors, about 1,350 in each run, and no block was bad after a scrub.
- **Replay with lost members.** Ten sets from 2+1 to 10+2 lose every process at once, 20 times each. Then p disks are erased, or p return late, or p - 1 are erased and
  another gets 1% of garbage. In 40% of the cases the controller is killed again. A scrub follows each time, and repaired nothing unless garbage was injected.
- **Disks of a diverged copy.** A crashed set is copied. The copy runs for one to four terms under its own load, and the original for one to three. Then p of the copy's disks
  take the originals' addresses. The controller refused all 60 such disks until `disk replace --force`.

The recording uses `scripts/record-machines` with 13 disk machines, two controllers on links of 1 Gbit/s, and the shipped HAProxy configuration. It has two rebuilds,
one disk with 400 ms of delay beside one with 50 operations per second, a disk's power loss, and two power losses of the active controller: one during a rebuild,
which resumed, and one behind a partition. Both runs had no error and exactly two failovers. The first rebuild took 100 s and 88 s. In the run with the delayed proxy,
every disk and both controllers also lost power at once, and the set returned without two disks and with every block right.

### Failures that the check found, and that are fixed

| Seeds at `9eb1bdf` | Cause | Fix |
|---|---|---|
| 33037 | The status called the checksums complete while the log still named a lost row of the table, so `ecvol check` failed after a clean stop. | `bb13c4e` |
| 77761, 86401, 298895 | Other volumes' commits extended a write that had waited through an outage, as soon as the outage paused. | `75125f1` |
| 34643, 70283, 235621 | The time before a new disk's first session counted as its absence. | `9859f89` |
| 45882 | The search for a moved disk waited for a hung disk at another address, until the copy was cancelled. | `9859f89` |

Seed 13445 failed at `8c83839` because its check was wrong: the disk with media errors was the target of a copy, which a scrub does not read, and became the
member 7 ms before the scrub ended. Since `887ed7a` a second scrub follows in that case only, and the assertion is unchanged, so the check is as strict.

Seeds 238463, 264250 and 269885 exceeded the reply bound at `9eb1bdf` and pass at `8c83839`. A change to the engine changes the runs, so that shows no fix.

**Seed 102226 at `21d333d` has the cause that `f174b89` fixed.** A scrub repaired block 1532 of disk 0, and its controller crashed 0.1 ms later, before the flush.
The next scrub read the repair from the disk's cache. At the final check it was the only volatile block, over corrupt durable content. The seed passes if the
volatile writes are kept, and also with only `f174b89` applied. Seeds 100001 to 120000 pass at `db216f8`.

### The earlier check of f53c1a3

It ran seeds 1 to 100,000 and 22 campaigns. Seed 22413 left two rows with a wrong parity after misdirected writes and a scrub that spanned controller restarts.
Seeds 18616 and 93069 failed too; [their causes](starvation.md) are fixed. All three pass at `8c83839`. The tests that the mutations `K2-parity` and `K3-relog`
named then did not detect them. The mutations were not part of the later check.

Two campaigns failed too, and did so again when they were repeated:

- **41602, `checkpoint_regression`.** The target of a copy was emptied, and then exchanged its address with another disk. The status named
  that target only by its address, so the move looked like a new disk with the old progress, and the later reset like a regression. The
  checkpoint was right: it keeps a disk's UUID and its cursor in one record. The status now has `incoming_disk_uuid`.
- **21602, `write_without_quorum`.** A fourth of six members was cut off, and the first returned 64 ms later. Writes succeeded on the three
  that worked, 90 ms after that cut. The campaign counted its 2 s from the time at which any p + 1 members were unreachable. It now counts
  them for each member, from the time of that member's own fault.
