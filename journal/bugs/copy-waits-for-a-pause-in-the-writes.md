# With k = p + 1 and p dead members, a copy waits for a pause in the writes (open)

**Found by** an independent tester (a model) of the membership.

**Symptom.** On a 2+1, 3+2 or 4+3 set with p dead members, the finished copy of a working member does not become the member while a client writes. If the source then dies, the set is unavailable.

**Cause.** The switch waits until the source holds no journal fragment, and every record needs all k connected members. By reading, the same holds for other sets whose large records use all k.

| Option | Verdict |
|---|---|
| Switch with `has_lost_fragments` | A crash before the tails have passed would need the operator's consent, with only p dead disks. |
| Switch without that flag, since the other members mirror every record | If the dead members returned and p others failed in that time, a record would be lost silently. |
| Hold new data records until the source has drained | This is the right fix, and needs a hold in each lane's admission that lets intents pass. It was not built. |

**Workaround.** Pause the writes for a second, or replace a dead member first.

**Test.** `DiskSwitchTest.CopyBecomesTheMemberWhileEveryRecordNeedsItsSource`, an expected failure.
