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

## Smaller faults

| Fault | Cause and fix | Test |
|---|---|---|
| A new standby of a healthy set logged a critical `unavailable` for 47 ms | Its first reads were checkpoints apart, so current disks looked old. It now watches them for a third of a lease first. | `NetworkTest.NewStandbyOfAHealthySetUnderLoadReportsNoOutage` |
| A standby's reason named a replaced disk | It took the first error of any address that it had ever watched | `MembershipTest.StandbyNamesAMissingMemberAndNotAReplacedDisk` |
| A replacement showed its predecessor's traffic and disconnects | The counters belonged to the index | `MembershipTest.ReplacementDoesNotInheritTheCountersOfTheOldDisk` |
| Failover from a paused controller took 2.1 to 2.3 s, of which the standby needed 1.1 s | HAProxy waited for two 1 s check timeouts. With 500 ms: 1.2 to 1.4 s. | Only the failover itself, in `test_haproxy.py` |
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

- Two standbys that start together both take over, and the second preempts the first. It happened at three of four simultaneous starts, and
  costs at most 0.85 s.
- `ecvol check` reads free extents too, because it also proves that they are zero. At 373 MB/s a member, 7.68 TB would take 5.7 hours.
- A disk that stays slow is evicted and caught up every 2.7 s. Tenants saw at most 1.3 s, but the log repeats the warning.
