# An independent check of the promises of 5.0.0

The check's client, checker and scenarios share no code with ecvol or its tests, and are not in this repository. They use the unchanged programs as separate processes, through `ecvol`, the admin API and NBD.

**On the final programs, whose sources are those of d86f57e1, it found no violation in 4.2 million requests and 2,021 faults.** Earlier it had found [four bugs](#finds), two of them wrong answers.

## Method

Each client is a process that opens a volume through `ecvol-agent`, and records the start, the end and the result of every request. It sends reads, writes, trims and zeros, aligned and unaligned, from 512 bytes to 42 MiB.
Each sector holds its own index and the id of its write, so a read names the write that it returns. Writes in flight never overlap, and reads overlap anything.

The checker replays the records of each volume afterwards:

| Record | Rule |
|---|---|
| A read | Each 4 KiB block is its last acknowledged or read value, with some of the concurrent writes applied in order. |
| A failed or lost write | It is whole or absent, and the first read decides which. |
| A snapshot | It is a read of the whole volume during its command. No write that it has began after the end of one that it lacks, in any volume of its group. Every later read of it is equal. |
| A rollback, a clone, a new volume | The volume's history continues from the snapshot, the template or zeros. |
| A send | The copy equals its source. |
| A map | Two snapshots are equal wherever their bitmap is clean, also from a bookmark, and a hole reads as zeros. |
| An error | It is a violation unless more than p disks were lost, or the client was evicted. |

Most scenarios end with `ecvol check` on the stopped set, and then read every volume with p members erased. The stand-in disks have a volatile cache, so killing one is a power cut.

| Scenarios | Faults |
|---|---|
| One set: 3+2, 4+2, 5+3, 6+2, 10+2 | Disks are killed, paused, cut off, erased, slowed and corrupted. Controllers are killed, paused and cut off, also within milliseconds of a takeover's first reservation. All power fails, and drives return late. |
| Pods of 3 to 13 servers | The same verbs for whole servers, in pairs, together or up to 1.9 s apart. A rolling restart. Blank drives that are full, hung, slow or dying. Faults of the disk servers that decode a rebuild. |
| The agent | Listeners, workers and clients are killed, workers are paused, and holders are evicted during a failover. |
| Local drives | Loop devices with and without a command for zeros, and ones that hang and complete their requests late. Rebuilds and copies with crashes. |
| Snapshots | During most scenarios an operator takes, deletes, bookmarks, sends and rolls back snapshots of a volume and a clone, and grows and flattens them. One scenario fills the set. |

To show that the checker can fail, each run corrupts copies of a passing record in 11 ways: a stale read, zeros, a torn block, foreign data, an error, a wrong snapshot, a changed snapshot, a wrong copy, an unrecorded rollback,
a map that omits changes, and a group of two moments.

## Results

These are the sums of three runs of all 32 scenarios, with different seeds. Each run took about 190 s, with nine scenarios at a time on 12 vCPUs of a busy virtual machine. The checker reported all 33 corrupted records.

| Promise | What was checked, without a violation | Longest write, s |
|---|---|---|
| P1, P2, P3 | 2,691,398 acknowledged writes, 1,564,851 reads, 237 requests on lost connections, 17 power losses, 122 volumes on reused space, and 361 whole volumes read without p members | |
| P3 across takeovers | 29 interrupted takeovers, with a direct reader at each controller | 3.6 |
| P4 | 7 losses of three of six disks. The slowest of 19,304 errors took 3.4 s, and service resumed each time. | |
| P5 | 42 crashes during a rebuild, after none of which the cursor was behind its checkpoint. 102 offline checks of the parity. | 1.2 |
| P5 on local drives | 41 rebuilds and copies, 14 of them with a hung drive | 3.4 |
| P5 with decoding disk servers | 10 rebuilds with a fault. Another 57 passed before that code was merged. | 1.3 |
| P6 | 192 ranges with garbage, flipped bits or media errors, on two disks, or on one beside a rebuild | 1.0 |
| P7 | No request failed within p losses. That includes 15 losses of p disks while all others were slow. | 14.4 on those slow disks |
| [Losing two servers](../docs/servers.md) stops writes for under 3 s | 89 pairs, each with the active controller's server | 2.8; 1.9 at 1,000 requests/s if both fail together |
| The same, with snapshots and sends in two sets | Random losses of one or two servers | 2.99 |
| A boot with late drives fails no request | 12 boots, with two drives 5 s late | 9.1 |
| [A rolling restart](../docs/fleet.md) fails no request and starts no rebuild | 21 restarts, each three times as long as the timeouts for a rebuild | 1.0 |
| Dead drives and servers are rebuilt by themselves | 24 losses, also with bad blank drives, failovers and returning members | 2.2 |
| [The agent's processes](../docs/agent.md) may fail | 38 faults, beside those of disks and controllers | 2.9 |
| An evicted client changes nothing | 40 evictions | 1.3 |
| [A snapshot](../docs/snapshots.md) is one moment, and never changes | 362 single snapshots, 470 groups and 3,021 reads of a whole snapshot | |
| A full set fails no write | 79 expired snapshots | 1.2 |
| Rollbacks and [clones](../docs/clones.md) | 302 rollbacks, 109 clones and 39 flattenings | |
| [Sends](../docs/backups.md) and maps | 452 comparisons of a copy, 127 incremental sends and 620 maps | |

The bound of 3 s has little margin. Its longest pauses were under 12,000 requests/s with snapshots, where the only remaining controller had handed over before, and in the two sets with random losses.

## Finds

All four showed on cd0e5467, passed with their trigger left out, and came from reading the code of the fleet. Random faults found nothing. 0660d5c8 and e31e18ba fix them, and their scenarios are part of the run above.

| Find | Cause |
|---|---|
| **Another volume's data.** A client had `db` open by its name. `db` was renamed, a new `db` was created in another set, and the client's worker was killed. It then read and wrote the new volume (V6). | Only the first set knew the name's former holders. |
| **Old data.** `snapshot backup` without `--prefix` created a second `db` in the fleet. The agent opened that copy in 3 of 8 failovers of the source's set (P3). | It waited 1 s for the other sets, and then took the only answer. |
| **An outage after the loss of two servers.** Another set had borrowed a new drive in a bay that `disks` listed. A reinstalled server's controller then stayed unavailable, while `fleet status` reported healthy sets. | `fleet.toml` lists only a set's first members, and M14 refused disks of two sets. |
| **Writes stopped for 6.5 s after the loss of one server.** `fleet plan` had put a new set on a borrowed drive. Its controllers joined the borrower's set and took it over, although no agent asked them. | The same list, and one member among blank disks counted as a majority. |

One refusal is stricter than it need be. If the source has deleted the snapshot of the last send without a bookmark, the next send needs `--force`, although the target is unchanged and an older base exists.

## Attempts to prolong a rebuild

A 4+2 set had disks of 30 MB/s, so that they bounded the rebuild and the CPUs did not. These are single runs on acc85891, on a busy machine. None stalled the rebuild, and no request failed.

| During the rebuild | Seconds |
|---|---|
| No load | 4.1 |
| An overload of writes, with and without a new snapshot every 0.3 s | 7.7 and 9.7 |
| Volumes are created, filled and deleted | 11.0 |
| A survivor is cut off for 1.3 s of every 1.6 s | 11.4 |
| Large writes and trims of a clone | 12.0 |
| Sequential reads | 15.0 |
| A scrub is restarted every 0.3 s | 17.1 |
| A hand-over about every 2 s | 27.7 |

## Wrong guesses

| Apparent violation | Why it was the check's fault |
|---|---|
| Writes succeeded just after three of six disks were paused. | A mirrored record needs only the responsive disks until the silence is detected. The check now allows 2 s for that, and still verifies those writes. |
| Requests failed with two disks lost and four throttled. | Removing a throttle lets later requests overtake queued ones, which are then hung reads, and at 600 KB/s one transfer outlasts `absence_timeout`. At constant speeds none failed in ten runs, with writes of up to 20 s. |
| A set stayed unavailable after a power loss and two erased disks. | One disk had died 150 ms before the controller and missed writes, so it was a third loss. The check now kills the controllers first. |

## Not checked

- Real drives and networks, several machines, and sets of the real size or at the main job's load. The disks held at most 2 GiB, and the busiest scenario had about 12,000 requests/s.
- `ecvol-diskd`, the NVMe command for zeros, and the split of writes at a drive's chunk boundaries, which loop devices lack.
- Partitions in one direction or between clients and a controller, lost and misdirected writes, and damage beyond p in a row, including the held writes of such rows and the partial blocks of interrupted trims.
- QEMU and migrations, shared volumes, writes below 512 bytes, access rules and rate limits, the rotation of `snapshot backup`, and upgrades.
- The pauses of trims and writes above 128 KiB. The longest write counts only smaller ones.
