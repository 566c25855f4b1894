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
of the defaults, 32 clients prevented the switch from 5 ms of latency on. A hold now lasts as long as a request can wait for it and for the switch. Holds follow each other while they shrink the backlog, and the waiting writes start between them.

**Cost.** In that state, each write waits up to two thirds of `io_timeout`, until the backlog has drained. If the source cannot drain, such holds recur after a pause of four timeouts.

**Still open.** The drain and the switch take about 30 round trips, and a write that is older than three quarters of `io_timeout` fails during the switch. The copy switched with 12 ms of latency and two clients, but not with 32 clients
or with 15 ms. With the default timeouts that is about 120 ms. Exempting the held writes from their timeout would need holds without a bound, and was not attempted. Confirming on both disks at once saves six round trips, which does not suffice for 15 ms.

**Tests.** `DiskSwitchTest.CopyBecomesTheMemberWhileEveryRecordNeedsItsSource` and `SwitchHoldTest.CopyBecomesTheMemberUnderOverload`. `SwitchHoldTest.*OutlastARequest` is the expected failure.
