# With k = p + 1 and p dead members, a copy waited for a pause in the writes

**Found by** an independent tester (a model) of the membership.

**Symptom.** On a 2+1, 3+2 or 4+3 set with p dead members, the finished copy of a working member did not become the member while a client wrote. If the source then died, the set was unavailable.

**Cause.** The switch waits until the source holds no journal fragment, and every record needed all p + 1 connected members. With more members, records are narrowed to avoid the source.

| Option | Verdict |
|---|---|
| Switch with `has_lost_fragments` | A crash before the tails have passed would need the operator's consent, with only p dead disks. |
| Switch without that flag, since the other members mirror every record | If the dead members returned and p others failed in that time, a record would be lost silently. |
| Hold new requests until the source has drained | Chosen. Intents, the catalog and requests that have started go on. |

The first version held writes for a fifth of `io_timeout`, once in two timeouts. The backlog grew again between the holds, and 2 of a tester's 146 copies did not switch. In the simulator, whose timeouts are a tenth
of the defaults, 32 clients prevented the switch from 5 ms of latency on. The second version held them for as long as a request could wait for the drain and the switch, which take about 30 round trips. It failed from 15 ms on.
No request [expires for the switch](switch-fails-old-requests.md) any more, so a hold now lasts for up to 40 round trips of the slowest disk. Holds follow each other while they shrink the backlog, and the waiting writes start between them.

A sweep of latencies found the same wait on a 4+2 set with one slow member besides the p dead ones. Slow members therefore do not count among the p + 1 others that spare a set the hold.

**Cost.** In that state, each write waits up to two thirds of `io_timeout`, until the backlog has drained. Above 75 ms of latency it waits longer: the longest simulated request took 45 round trips.
If the source cannot drain, such holds recur after a pause of four timeouts.

**Tests.** `DiskSwitchTest.CopyBecomesTheMemberWhileEveryRecordNeedsItsSource`, `SwitchHoldTest.CopyBecomesTheMember*` and `*SlowSwitchTest.SlowOtherMember*`.
