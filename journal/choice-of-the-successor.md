# The choice of the successor in a partial partition

An independent test by a model showed that a set could [stay with a controller that reached too few members](bugs/partial-partition-stops-a-set.md), and that [a hand-over went to an unchecked standby](bugs/maintenance-misjudges-the-standbys.md). The changes only decide who attempts a takeover, and when. Reservations, promises and the lease (M4, M5) are unchanged, so a wrong choice costs a pause and no data.

The rejected options were judged on paper, and none was built.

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
| The controller asks the standbys, and hands the set over | Chosen. `find_redundancy_gain` decides from the statuses. |

The successor must reach every member that the controller reaches, a further one, and as many hosts. These rules keep the set from moving in circles:

- A standby proves only that it reads a superblock. The controller therefore tries the same read, and stays if that succeeds. This excludes a disk that is full, evicted or hangs on writes.
- The gain must last for `absence_timeout` and still hold after that read, because a standby notices a dead disk later.
- The controller reports `has_handed_over` afterwards, which excludes it from this hand-over and from the failback. With c controllers, a series has at most c − 1 of these hand-overs.
- A controller displaces a successor that cannot serve, which clears that flag. So its next attempt waits for 30 s, and twice as long each time until the set is healthy.

The cost is that a controller does not get its set back after its link has returned, until it is restarted.
