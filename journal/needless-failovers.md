# Needless failovers, and deep queues in an outage

Seeds 39840, 55894 and 88975 aborted a request while at most p members were lost. The earlier reading was that M4 demands two of
these failovers and that the third was correct, which would have made the check wrong. The traces showed that all three were
avoidable. No check was relaxed. One was added: the monitor fails any end of a term without a cause, whether or not a request
falls into its poll interval.

## The promise of a failed takeover (55894, 88975)

A standby reserved k members, the controller took them back, and one promise had landed. The controller served for 50 to 100 ms, read
that promise when it reconnected to the disk, and stepped down.

| Option | Verdict |
|---|---|
| Accept the failover and excuse it in the check | It costs a lease and every client's connection while no other controller exists. |
| The standby withdraws its promise | It may have crashed or lost the disk, and the controller may read first. |
| The controller raises its own term in place | The term is in every journal record, so this is a recovery under another name. |
| Ignore a promise while k sessions exist | Unsafe: the sessions of a controller that is cut off look alive. Mutation `M4-promise`. |
| Prove that the takeover failed | **Chosen.** |

The proof: a takeover makes all its reservations before its first promise. After reading a promise, the controller builds a new
checkpoint. A member that confirms it is reserved by the controller, later than by the takeover, so it rejects the takeover's writes.
It holds no promise of the takeover either, because its session began with the same check. With k such members, the takeover has at
most p < k promises for good, and by M5 it never writes a checkpoint. The controller proves this before it reserves the disk, and
again after, because another takeover may have promised the same term in between. Without a quorum, after two absence timeouts, or
on a checkpoint of a higher term, it stops as before.

The promise is then lowered to the controller's term. Keeping it would repeat the proof at each reconnection, and a standby would
read it as a takeover in progress and not count the disk as given up. Seeds 1-250000 discard 882 promises.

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
| 335181 | Such a preemption reported a working disk as failed. The operator replaced it while another had media errors. One conflict no longer counts as a failure. | None |
| 66008 | **Wrong parity.** Freeing removed a bad block's mark, so a queued catch-up window left the row out. The zeroing was omitted and marked it dirty, and the window's completion cleared that mark. The old block stayed in a free extent. | `RebuildTest.CatchUpClearsNoMarkOfARowThatItDidNotWrite` |
| 43023, 156715, 138455 | The reset of an idle connection ended its session only at the next use, long after the fault. In the first two, that absence met a media error and **a block became bad**. Idle connections are now polled every quarter of an absence timeout. | `MembershipTest.ResetOfAnIdleConnectionIsNoticedBeforeItsNextUse` |
| 59961, 205401 | One member hung during a switch to a copy. The old disk was asked only after that member's timeout, and a standby took over first. | `FailoverTest.DiskThatHangsDuringTheSwitchToACopyEndsNoTerm` |
| 21 of 100,000; 4 traced | A search for a moved disk waited for a hung address and delayed the reconnection. Failing fast exposed it. The search for an unreachable disk now runs in the background. | `FailoverTest.HungFormerMemberDoesNotDelayAReconnection` |
| 72198 | A deposed controller searched for a swapped disk before it checked the term on the disk that it had read. | `FailoverTest.HigherTermOnAnotherMembersAddressEndsTheTermBeforeASearch` |
| 138094 | A volume change waited for a quorum before it waited for earlier changes, and was refused during a reconnection. | `MembershipTest.QueuedVolumeChangeWaitsForDisksThatReconnect` |

## Not fixed

- Seed 369881 at 6486679: a copy finished while its source was cut off and another member was catching up. The controller did not
  connect to the copy for a lease, and a standby took over. Probably the slot was still waiting for its probe of the old address,
  which a reassignment does not cancel.
- From reading: a preemption during the journal scan, instead of before it, still leaves that member out, as in seed 473072.

One build passed seeds 1-250000, and the next failed 6 of 500,000. A clean range therefore bounds the rate of failures at about ten
in a million, and no lower.
