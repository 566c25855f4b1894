# With k = p + 1 and p dead members, a copy waited for a pause in the writes

**Found by** an independent tester (a model) of the membership.

**Symptom.** On a 2+1, 3+2 or 4+3 set with p dead members, the finished copy of a working member did not become the member while a client wrote. If the source then died, the set was unavailable.

**Cause.** The switch waits until the source holds no journal fragment, and every record needed all p + 1 connected members. With more members, records are narrowed to avoid the source.

| Option | Verdict |
|---|---|
| Switch with `has_lost_fragments` | A crash before the tails have passed would need the operator's consent, with only p dead disks. |
| Switch without that flag, since the other members mirror every record | If the dead members returned and p others failed in that time, a record would be lost silently. |
| Hold new requests until the source has drained | Chosen. Intents, the catalog and requests that have started go on. |

**Cost.** In that state, writes wait for the destage, and at most for a fifth of `io_timeout`. If the backlog takes longer, the hold is repeated every two `io_timeout`s,
so a set that stays overloaded may still not switch.

**Test.** `DiskSwitchTest.CopyBecomesTheMemberWhileEveryRecordNeedsItsSource`.
