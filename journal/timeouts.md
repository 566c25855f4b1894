# When a request fails

## Problem

In 2.0.0 a request failed at a deadline, and five rules moved that deadline: commits of its volume, progress of the set, the loading of the checksum
log, the zeroing of extents, and pauses. Each had been added for one fault. Together they let replies exceed the bound of P4 in
[five of 100,000 seeds](history-checker.md#open-at-887ed7a).

## Options

A model enumerated 22,764 timelines of faults.

| Option | Verdict |
|---|---|
| A sixth rule | Not built. |
| One timer for the whole set, which starts with an outage, and a watchdog for progress | It fails 8,693 timelines. A flapping outage restarts the timer, and a damaged row that needs one of p absent members never gets an error. The watchdog ends a working term while a pass of the checksum log holds the tails. |
| A request fails if it is old enough and [blocked at that moment](../docs/promises.md#when-a-request-fails) | Chosen. It passes every timeline. |

## Consequences

A slow disk that the set cannot leave out now delays requests, where it used to fail them. So the simulator starts its reply bound only when such a disk
has recovered or more than p are unreachable. It judges that by the injected faults. Without that change, one of 3,600 fresh seeds (516615) had a late
reply, beside one dead and one slow disk of a 4+1 set. The five old seeds pass, but every change to the engine changes their runs, so that shows no fix.

A missing case of the rule would now be a hang, and no longer an error. The model's case for journal space, a refused rejournaling, was too narrow: undestageable blocks
can also fill `max_journal_bytes`, or the segments between the tenants' threshold and their own. So a write is also blocked when it has been refused for an absence timeout
in which the set held nothing but such blocks.

The first version counted a pause of the controller toward a request's age. Campaigns 1 and 85003 then failed: a controller that had been deposed during a pause of over 3.4 s
lost its sessions 0.1 s before it read the new term, and failed every old and new request meanwhile. A pause now counts only during an outage that the controller already knew of, and [has watched for `absence_timeout`](bugs/resumed-controller-fails-requests.md).

## One rule

By 4.0.0 the rule had grown exceptions: a timer for slow reads that failed writes to any row, plain deadlines for trims, and a flag by which a read stayed blocked. It also judged only the present,
so a request whose outage ended just in time could be answered late. Seven known issues followed from that. `is_request_expired` now has three inputs: the age, whether the request is, was or was never
blocked, and whether the controller may have caused the losses itself. `ExpiryRuleTest` enumerates its states and 150,000 timelines.

| Option | Verdict |
|---|---|
| One threshold for a request that was ever blocked | Not built. It would fail requests that finish 0.1 s after their outage, and a slow sector that answers. |
| Remembering every outage | Not built. A reconnection of 50 ms would fail the whole backlog of an overloaded set, so only an outage of `absence_timeout` counts. |
| Remembering damaged rows for the whole set | Removed. It failed writes to intact rows. Each reader now remembers only its own. |

A request that has waited in the server gets at least a quarter of `io_timeout` in the engine unless it is blocked. Otherwise the backlog of an outage would fail on a healthy set.

**Cost.** A request that an outage and slow disks have delayed by 4.5 s together now fails, where it used to succeed late.

## One history for each request

Ten of 25,000 random runs on cd0e5467 had a reply of 0.51 to 0.62 s, against the simulator's bound of 0.5 s. A model traced each one.

| Seeds | Cause | Change |
|---|---|---|
| 97005195, 97006809, 97208624 | More than p disks were silent for 0.13 to 0.2 s. The controller counted only the time after it had ended their sessions, which was below `absence_timeout`, and forgot the outage as a reconnection. | An outage starts with the last answer of the member that exceeded p. |
| 97100510 | A write waited for an earlier one that failed at a damaged row, and then in the zeroing queue, which knew nothing of that. | `RequestDeadline` carries the time of the request's last blockage through all its waits, and to the writes that wait for it. |
| 97205297, 97209562 | [Repairs starved a destage](bugs/repairs-starve-a-destage.md) until the journal was full. | The destage gets a turn. |
| 97101645, 97101691, 97104213, 97204976 | One disk took 50 ms for each media error, and could not be avoided. A snapshot's read loaded the keys of up to ten extents in turn, or a write [waited for freed extents](bugs/write-waits-for-several-expiries.md). | None in the engine, because at most p members were lost. The simulator suspends its bound during that fault, in a set with snapshots and without excess losses. |

| Option | Verdict |
|---|---|
| A plain deadline above all waits | Not built. It would fail the last four requests, against P7. |
| A flag in place of the time | Not built. A steady stream of overlapping writes would pass it on for ever. |
| Loading the keys of several extents at once | Not built. It shortens the wait without bounding it, and with checksums a read decodes around such a disk anyway. |

**Wrong guess.** All ten seemed to be of one kind, with one missing bound. Tracing the expiry also showed that it [lost blocks of snapshots](bugs/expired-write-loses-snapshot-blocks.md).
