# Needless failovers, and deep queues in an outage

Seeds 39840, 55894 and 88975 aborted a request while at most p members were lost. The earlier reading was that M4 demands two of
these failovers and that the third was correct, which would have made the check wrong. The traces showed that all three could be
avoided, two of them only by an exception to M4, which was built and removed again. A check was added: the monitor fails any end of
a term without a cause, whether or not a request falls into its poll interval.

## The promise of a failed takeover (55894, 88975)

A standby reserved k members, the controller took them back, and one promise had landed. The controller served for 50 to 100 ms, read
that promise when it reconnected to the disk, and stepped down.

| Option | Verdict |
|---|---|
| Accept the failover and excuse it in the check | **Chosen.** It costs a lease and every client's connection while no other controller exists. |
| The standby withdraws its promise | It may have crashed or lost the disk, and the controller may read first. |
| The controller raises its own term in place | The term is in every journal record, so this is a recovery under another name. |
| Ignore a promise while k sessions exist | Unsafe: the sessions of a controller that is cut off look alive. |
| Prove that the takeover failed | Built in e5bc44e, removed in 003fed7. M4 is a fixed invariant, and the gain was one failover in about 50,000 fault-heavy runs. |

The proof was [restored later](bugs/failed-takeover-costs-a-failover.md), and the monitor's excuse deleted.

The removed proof: a takeover makes all its reservations before its first promise. After reading a promise, the controller builds a new
checkpoint. A member that confirms it is reserved by the controller, later than by the takeover, so it rejects the takeover's writes.
It holds no promise of the takeover either, because its session began with the same check. With k such members, the takeover has at
most p < k promises for good, and by M5 it never writes a checkpoint. The controller proves this before it reserves the disk, and
again after, because another takeover may have promised the same term in between. Without a quorum, after two absence timeouts, or
on a checkpoint of a higher term, it stops as before.

The promise was then lowered to the controller's term. Seeds 1-250000 discarded 882 promises. Nearly all of those failovers fall into an
outage anyway: without the proof, 5 of 500,000 runs at a3b1f07 and 5 of 150,000 at 7ee8eaf have one outside an outage.

The monitor now makes the same proof from the disks' real state, and excuses only those failovers. Two simpler rules were rejected:

| Rule | Defect |
|---|---|
| A higher promise was written during the term | Every needless takeover writes one too (mutation `P4-takeover`). And after two failed takeovers, the promise can be older than the term. |
| Only the deposed controller's requests are excused | Standbys may preempt each other in the failover, as after a crash. |

The first version failed seed 40856: the failover fell into the poll interval after an outage, so the outage was taken for its cause,
and a later request had none.

## The reconnect backoff (39840, and the outage before 88975)

A disk with several short sessions stays away for up to an absence timeout, so that it is recorded as absent. That is longer than
a lease. With p others lost, the controller itself kept the set unavailable until a standby took over. The backoff now ends after
a quarter of a lease while more than p members are lost.

## Deep queues

The NBD server admits 64 MiB of a connection, so in an outage each pair of 32 MiB reads waited for its own timeout. On a local 4+2
cluster with three paused disks, the last of 12 such reads failed after 27 s (an older build, in which each waited 4.5 s). In the
simulator, 2 of 32 met the bound.

| Option | Verdict |
|---|---|
| Start the timeout at the arrival of a request | The server cannot see a request that it has not read. Not built. |
| Fail blocked requests at once when the outage is 3.4 s old | The 12 reads ended by 4.5 s. But it shortened the wait of a lone request, which `PauseDuringOutageTest` caught. |
| Fail them at once after one request has timed out in this outage | **Chosen.** The first request keeps its whole wait. |

The cost: in a long outage a client gets its errors at once, including in the fraction of a second between the return of the disks
and their reconnection. Reads that the remaining disks can answer are still served.

On slow disks a read woke only at multiples of its hedge delay, and 29 of 32 were late. With the default ratio of the timeouts this
was hidden, because the backlog ends the sessions after four absence timeouts. A read now also wakes at its deadline. That such a
backlog disconnects working disks is unchanged.

## Other findings

The seeds belong to intermediate builds. Each test fails without its fix.

| Seeds | Cause | Test |
|---|---|---|
| None; from reading | With more than 32 uncommitted checkpoints on each side, the checkpoint of a switch to a copy was evicted. The old disk could not commit it, and the set stayed unavailable with one dead disk. | `RebuildTest.OldDiskConfirmsASwitchThatWasBuiltDuringALongStall` |
| 473072 | **A lost write.** One copy of a record was on a disk that had been rolled back unnoticed. A second standby preempted the first connection to the other disk, and recovery scanned without it. Recovery now retries for a quarter of a lease. | `FailoverTest.RecoveryWaitsForAMemberWhoseFirstConnectionFails` |
| None; from reading | **A lost write.** The same, with the preemption or a restart of the disk during the scan. That member alone is now scanned again if it returns within an absence timeout, at most three times. Repeating the whole scan would cost more and could lose another member. | `FailoverTest.RecoveryRescans*` |
| 369881 at 6486679 | A copy finished while its source hung. The slot waited for its probe of the old address for longer than a lease. The probe is now abandoned. The test reproduces that delay; the seed was not traced. | `FailoverTest.HungSourceDoesNotDelayTheConnectionToItsCopy` |
| 335181 | Such a preemption reported a working disk as failed. The operator replaced it while another had media errors. One conflict no longer counts as a failure. | None |
| 66008 | **Wrong parity.** Freeing removed a bad block's mark, so a queued catch-up window left the row out. The zeroing was omitted and marked it dirty, and the window's completion cleared that mark. The old block stayed in a free extent. | `RebuildTest.CatchUpClearsNoMarkOfARowThatItDidNotWrite` |
| 43023, 156715, 138455 | The reset of an idle connection ended its session only at the next use, long after the fault. In the first two, that absence met a media error and **a block became bad**. Idle connections are now polled every quarter of an absence timeout. | `MembershipTest.ResetOfAnIdleConnectionIsNoticedBeforeItsNextUse` |
| 59961, 205401 | One member hung during a switch to a copy. The old disk was asked only after that member's timeout, and a standby took over first. | `FailoverTest.DiskThatHangsDuringTheSwitchToACopyEndsNoTerm` |
| 21 of 100,000; 4 traced | A search for a moved disk waited for a hung address and delayed the reconnection. Failing fast exposed it. The search for an unreachable disk now runs in the background. | `FailoverTest.HungFormerMemberDoesNotDelayAReconnection` |
| 72198 | A deposed controller searched for a swapped disk before it checked the term on the disk that it had read. | `FailoverTest.HigherTermOnAnotherMembersAddressEndsTheTermBeforeASearch` |
| 138094 | A volume change waited for a quorum before it waited for earlier changes, and was refused during a reconnection. | `MembershipTest.QueuedVolumeChangeWaitsForDisksThatReconnect` |

Two related changes have no test. A pause of the controller no longer counts toward the time after which a member's scan is too slow,
and recovery also waits for a member whose session has ended while its last request has not yet completed.

## What a clean run shows

One build passed seeds 1-250000, and the next failed 6 of 500,000. A clean range therefore bounds the rate of failures at about ten
in a million, and no lower.

## The standby no longer judges a running controller

With two dead disks and one that took 800 ms, or three that took 900 ms, the standby saw silent members, concluded that it could do better, and
reserved the disks again and again. It also added the members that it could not reach to those that the controller could not.

| Option | Verdict |
|---|---|
| Exclude slow disks from the silent ones | A disk can be slow for writes only, and the standby only reads. |
| Any heartbeat of a controller that can serve forbids a takeover | **Chosen.** A controller that is cut off from some disks is replaced about one absence timeout later than before, because it has to notice first. |

Two wrong guesses followed. The last write of a crashed controller reached a slow disk late and counted as a heartbeat, so a takeover took 2.19 s
where a test allows 2; a checkpoint that another disk has held for a lease no longer counts. And a growing delay was expected to stop two standbys from
displacing each other on a slow disk, which it did not within 66 lease durations. The cause was that a slow first commit counted as a blocked recovery.

The proof that a takeover has failed was not restored. Such a takeover now starts only after the controller was silent or unable to serve.

HAProxy closed every session after two lost health checks. Longer timeouts only move that threshold, and delay a real failover. Sessions are now
closed when the other controller answers, which HAProxy can express only with a backup server in each of two backends.
