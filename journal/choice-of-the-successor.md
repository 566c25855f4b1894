# The choice of the successor in a partial partition

An independent test by a model showed that a set could [stay with a controller that reached too few members](bugs/partial-partition-stops-a-set.md), and that [a hand-over went to an unchecked standby](bugs/maintenance-misjudges-the-standbys.md). The changes only decide who attempts a takeover, and when. Reservations, promises and the lease (M4, M5) are unchanged, so a wrong choice costs a pause and no data.

Only the automatic hand-over was built and then rejected. The other rejected options were judged on paper.

## Which absences count

| Option | Verdict |
|---|---|
| Ignore the absences of a checkpoint that fewer than k disks have | A standby sees only some disks, and the newest checkpoint of a working controller is often on few of them. |
| Find a disk that has the last committed checkpoint or a later one, with the member in sync | It needs no field, but that disk may be the one whose death stopped the commits. |
| The controller lists the absences that it has not committed | Chosen. It alone knows, and it omits no write before the commit (M3). A bit that is outdated disappears with the next heartbeat, before the lease for which a standby waits. |

## Who takes over in a hand-over

| Option | Verdict |
|---|---|
| A standby waits longer for each member that it lacks | Every failover after a server's death would wait, because all standbys lack that server's member. |
| The checkpoints of the drain name the successor | Chosen. The other standbys wait one more step of 0.3 s, so a dead successor costs only that. A standby of 5.0.0 ignores the name. |

## A controller that has lost links

| Option | Verdict |
|---|---|
| A standby that reads an absent member displaces the controller | It breaks M10, has no drain, and knows nothing of the hosts. |
| The controller asks the standbys, and hands the set over | Built in fed05014, and reverted. |

That successor had to reach every member that the controller reached, a further one, and as many hosts. The controller first failed to read the member's superblock itself, and reported `has_handed_over` afterwards, so that the set could not move in circles. In a 4+2 pod with two cut links, both members were in sync again 2.4 s after their absence, no request failed, and the set survived the death of the first server.

An independent test by a model then found that it strands clients. A count of recent hosts does not prove that every client reaches the successor: a host's link may have failed since its last contact, and a client without an agent may know one address only. The flag that prevents circles also prevents the failback, so a short loss of one link can cut such a client off for good. The next attempt needs a current confirmation from each client, or a failback once the link has returned. A server that dies before the catch-up would still stop the set.
