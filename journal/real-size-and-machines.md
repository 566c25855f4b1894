# What broke at the real size and across machines

The set-ups and the current figures are in [docs/limits.md](../docs/limits.md). No run returned wrong data. Every fault below
cost time, redundancy or availability, and none showed on a few GiB over loopback. Each simulator test named here fails on the
code before its fix.

## A rebuild's time followed the capacity

The walker lengthened its write-zeroes ranges only while a request took under 2 ms, to protect devices that zero at the speed of
data. With 3 ms of latency on the replacement, the range stayed at 512 KiB: 524 MB/s, and an estimate of 4 hours for a nearly
empty 7.68 TB disk.

| Option | Verdict |
|---|---|
| A larger constant | Moves the cliff to a slower network, and lengthens the fence on every slow device |
| Always 1 GiB | A device that zeroes at 1 GB/s reaches the absence timeout |
| Compare with the fastest request of the pass, and cap at a sixteenth of the absence timeout | Chosen: 7 to 8 s with this change alone. Beyond a 62 ms round trip the range still does not grow. |

Test: `NetworkTest.RebuildZeroesFreeExtentsInLongRangesDespiteTheRoundTrip`.

## Deleting volumes evicted p healthy members

Deleting 999 fully allocated volumes left the set without redundancy: two members were evicted as slow, 15 times in 41 s. Each
deletion ran its own loop with up to 2 GiB per member in flight, in the queue that destage uses, so the lag passed 1.5 s. An
evicted member then had to catch up on the zeroed rows, and was evicted again.

One queue now serves all deletions, and its step grows from 32 MiB only while it takes under an eighth of the absence timeout.
Four runs had no eviction. The cost is time: the space of 899 volumes returned after 74 to 100 s instead of 47 s, when two members
were skipping the work. Test: `JournalTest.DeletingManyVolumesEvictsNoDiskThatZeroesSlowly`.

## No takeover from a controller that saw too few members

Found while planning the partitions, and reproduced in the simulator. With one member rebuilding and two cut off from the active
controller, k members still confirm its checkpoints. It has lost p + 1, and the standby, which sees every disk, waited.

| Option | Verdict |
|---|---|
| The controller gives up whenever it has lost more than p | Two controllers with the same view would depose each other for as long as the disks are away |
| The standby takes over if it would have lost at most p, and the members that the controller stopped writing make it more | Chosen. Only members written in the current term count, so a disk that is readable but full causes one takeover and not a loop. |

The first version counted a current disk as lost when its last read looked like an older copy, and could depose a controller that
had lost only p; 0f1eb08 corrects that. Across machines the standby served 1.5 s after the cut.
Test: `NetworkTest.StandbyTakesOverFromAControllerThatSeesTooFewMembersInSync`.

## Replies later than 5 s

Four of the first five recordings (two million requests) had 118 late replies: 113 in a fill or read-back with deep queues, two while
the client was cut off, and three of 5.0 to 5.1 s behind a 32 MiB write when an outage began. The recordings below have the shallower
fills, the same checker limits, and one fixed list of faults. No fill or read-back had a late reply.

| Commit | Requests | Slowest reply | Late replies |
|---|---|---|---|
| 979d9f9 | 1,234,000 | 4.54 s | None |
| 550d934 | 571,000 | 6.82 s | Six: a 32 MiB write, two small requests behind it, and three 32 MiB reads. All succeeded. |
| b369c86 | 822,000 | 3.91 s | None |
| c7ce281 | 517,000 | 7.81 s | 13, in seven groups, each a request of about 32 MiB and those behind it |
| 167bb1c | 919,000 | 4.42 s | None |
| 42e5a05 | 971,000 | 3.73 s | None |
| dd2deb0 | 926,000 | 3.44 s | None |

The network was slower in the second recording: the controller's round trip was 40 to 50 ms at those times, against 12 to 20 ms for most
of the first. So the clean third recording is weaker evidence than the simulator tests, which fix the round trip.

The fourth had the slowest network, with 66 to 119 ms between proxy and controller while the late payloads were in transfer. The sender's
socket held over 1 MB of them for 1.0 to 4.5 s. The two groups of errors fit that time plus the 3.4 s of an outage. The late successes
also spent about 3 to 4 s in the controller. The saturated link was the controller's and not the client's, so these are violations.

### The rebuild could not back off below a small cap

The 20 MB/s cap was below the default floor, so the pacer ran at a fixed rate. A rebuild was running or resuming at each of the seven
groups. The controller with the late replies needed about 50 s for a copy that takes 22 s at the cap, so its link and not the cap limited
the rebuild. The cause is inferred from that; no recording without a rebuild was made on that network.

| Change | Rate without it, as a fraction of the cap, in `PacerTest` | With it |
|---|---|---|
| A cap below the floor lowers the floor to an eighth of the cap, or to half without redundancy | 1.0 | 0.125; 0.5 |
| No doubling in the intervals between bursts of completions. Later replaced by 10% of growth for each window. | 0.96 | 0.125 |
| A read or write that took a tenth of the timeout lowers the rate for one timeout | 1.0 | The floor |
| A new term does not take the process's earlier writes for idle latency | 1.0 | 0.125 |
| Nor does an interval with an overdue request count as idle | 0.99 | 0.125 |

A quarter of the cap was rejected because it is still half of what that link carried. The price of an eighth is a rebuild that takes up
to eight times as long under load. The campaign, the demo and the simulator set the floor to their cap, which keeps their timing.

167bb1c and 42e5a05 have the first three changes, and passed although they worked only in part. Samples of the status, once a second,
showed the rebuild at its cap in 202 of 507 samples of 42e5a05, beginning with a controller's second term. That led to the last two
changes, after which dd2deb0 was at its cap in 59 of 502 and at its floor in 422.

These three recordings ran on other machines, with a median round trip of 12 to 30 ms against 54 ms on the controller that failed, so they
do not prove the fix. A fourth, of 181,000 requests on dd2deb0, limited the controllers to 900 Mbit/s and alternated the floor in four
phases of 40 s, with no other fault. The slowest replies took 2.7 and 1.8 s with the new floor, and 3.7 and 2.9 s at a fixed rate. Neither
setting reproduced a late reply.

### The timeout starts after the transfer

The 4.5 s timeout left 0.5 s for a payload, and for the payloads ahead of a request on its connection.

| Option | Verdict |
|---|---|
| Count from the arrival of the header | Does not help the requests behind the payload, whose headers are still in the socket |
| A shorter default timeout | Also turns slow successes into errors while at most p members are lost |
| Shorten it for requests that arrive in a known outage | Misses the observed case: a silent outage takes a second to detect |
| Give up at three quarters of the timeout if more than p members are lost at that moment | Chosen. Errors come 3.4 s after the payload instead of 4.5 s. An outage is ridden out for 1.1 s less. |

The first version let a write that had waited for an earlier one start a new wait until the full timeout; the test caught it.
Tests: `NetworkTest.ErrorsOfAnOutageLeaveTimeForThePayloadTransfer`, and `RequestKeepsItsWholeTimeoutWithoutAnOutage` for the other side.
`MembershipTest.CommitDuringAnOutageExtendsNoTimeout` covers the earlier fix b495dbb.

### A large request took one round trip for each part

Socket samples split the 6.82 s write into 2.6 s of transfer and 4.2 s in the engine. That matches 129 parts at 33 ms: while small
writes arrive, a large one has a single part in flight. The 6.69 s read spent 3.9 s on 26 serial steps and 2.8 s on its reply.

Deeper pipelines at all times would put small writes behind six parts. Instead, a request that has taken a tenth of the timeout gets
six write parts or twelve read parts at once. In the simulator, the write took 3.3 s at a 30 ms round trip and the read failed at
200 ms; both now take under 2.5 s. Test: `NetworkTest.LargestRequestsFinishInTimeDespiteTheRoundTrip`.

### A client that is cut off

One of two clients was cut off from second 3 to 11, and from 16 to 24 in one direction. 749 of its replies were late, and all
succeeded. No server could have answered: its twelve NBD connections were in retransmission backoff, on the client and on the proxy,
until second 30.3, because the retry after the first cut fell into the second. Eleven had all their replies within 0.6 s of that. The
twelfth had 345 KB in the client's send queue and a retransmission timeout of 15.3 s, and was answered 13.7 s later. The other client's
slowest reply took 3.3 s.

## A slow disk delayed the takeover by seconds

With 600 to 850 ms of latency on a disk in sync, a takeover took 4.5 to 6.3 s (up to 8.4 s in the simulator). The standby already left
that disk out of its own steps, but recovery waited four round trips for its session and then up to 2 s for its journal scan.

| Option | Verdict |
|---|---|
| A short timer for every member | Under CPU starvation, healthy members would count as losses |
| Do not wait for the members that the standby measured as slow | Chosen: under 2 s in the simulator at 40 to 850 ms. Across machines at 600 ms, 1.5, 1.7 and 2.7 s, against 2.4 s in one run before; the network varied too much to compare them. |

Each of these conditions has a test in `ProgressTest` that fails without it:

| Condition | Without it |
|---|---|
| The skipped member is recorded as absent when service starts | It held the journal tails, and writes stalled for up to 4.5 s and failed |
| If the scan lacks witnesses, it is repeated with the slow member before a problem is reported | Two controllers deposed each other without end |
| The slow member is awaited, and its scan is not dropped, while the others in sync are fewer than k | Service started with more than p members lost |

A member that is much slower than the others in the scan is now dropped after half the absence timeout plus twice their time, at most 2 s.

## A second failure blocked the switch to a copy

Seed 261176, one of 39,254, failed once outages ended requests sooner. The switch disconnects the member until k others have
committed it. The p-th other member hung at that moment, so the set stayed unavailable although both disks of the member worked.

| Option | Verdict |
|---|---|
| Count the new disk, or revert to the old one | With k = p + 1, quorums with the old and with the new disk need not intersect |
| Switch only with a member to spare | Never true for p = 1 |
| End the term and take over again | Built first. It recovers, but aborts requests with only p members lost, and the same seed failed on that. |
| The old disk confirms exactly the checkpoint that replaces it, and no lease | Chosen. 28,457 seeds then passed, 261176 included. |

Test: `RebuildTest.DiskThatDiesDuringTheSwitchToACopyLeavesTheSetInService`.

## Smaller faults

| Fault | Cause and fix | Test |
|---|---|---|
| A new standby of a healthy set logged a critical `unavailable` for 47 ms | Its first reads were checkpoints apart, so current disks looked old. It now watches them for a third of a lease first. | `NetworkTest.NewStandbyOfAHealthySetUnderLoadReportsNoOutage` |
| A standby's reason named a replaced disk | It took the first error of any address that it had ever watched | `MembershipTest.StandbyNamesAMissingMemberAndNotAReplacedDisk` |
| A replacement showed its predecessor's traffic and disconnects | The counters belonged to the index | `MembershipTest.ReplacementDoesNotInheritTheCountersOfTheOldDisk` |
| Failover from a paused controller took 2.1 to 2.3 s, of which the standby needed 1.1 s | HAProxy waited for two 1 s check timeouts. With 500 ms: 1.2 to 1.4 s. | Only the failover itself, in `test_haproxy.py` |
| A window could drop its mark on a wrong block (found by review) | It read the block's version before taking the lock, and another row that shares the version could change it. It now passes none. | `OverlayTest.VersionCollisionDropsOnlyAMarkThatNamesAVersion`; not the race itself |
| `format` of 24 × 30.72 TB took 17 to 18 s | One request at a time on each disk. With eight: 2.2 to 3.2 s. | Only the format itself, in `test_scale.py` |

## Wrong guesses

- **Reads that took 34 s.** The first suspect was starvation in the NBD server's memory budget. `ss` on the proxy showed TCP in its
  fifth retransmission backoff, with 30% of the bytes sent again: the read-back saturated a lossy tunnel, and BBR does not yield to
  loss. A 700 Mbit/s cap on the client changed nothing (35 s). With CUBIC the longest reply of a fill or read-back was 4.5 s in one
  recording and 6.0 s in the other. The checker's 5 s limit was left as it is.
- **Two writes acknowledged 7 s late, across a power loss of every machine.** They looked like acknowledgements without a
  controller. They were sent 0.4 s before the client was cut off, and their replies arrived after the partition, just ahead of
  the connection's reset.
- **A full extent map needs the journal's 24 GiB of tmpfs.** Segments are reused, and 11 GiB were enough for everything.

## Left as it is

- A read's reply starts only when all of it has been read. On a connection that carried 12 MB/s, 32 MiB leave the engine 2.2 s of the 5 s.
- Fills and read-backs keep three requests of 1 MiB outstanding for each volume, so no recording applies the 5 s bound to deep queues.
  The simulator now does ([needless-failovers.md](needless-failovers.md)).
- A scattered request counts as an answer only when all of its up to 128 ranges are done. By reading, not by test: a disk that serves
  fewer than that in one absence timeout is disconnected.
- Two standbys that start together both take over, and the second preempts the first. It happened at three of four simultaneous starts, and
  costs at most 0.85 s.
- `ecvol check` reads free extents too, because it also proves that they are zero. At 373 MB/s a member, 7.68 TB would take 5.7 hours.
- A disk that stays slow is evicted and caught up every 2.7 s. Tenants saw at most 1.3 s, but the log repeats the warning.
