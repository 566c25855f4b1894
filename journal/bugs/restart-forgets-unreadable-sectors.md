# A slow member can cost acknowledged writes to sectors that stay unreadable

**Found by** an independent test by a model, on 5057e4d6.

**Symptom.** A scrub found 80 persistent media errors on one disk of a 3+1 set, and the controller restarted cleanly. Another disk then answered after 400 ms for 15 s under random writes. Two runs lost 11 and 5 blocks for good, and a 10+2 set with a dead disk lost one. Nothing was lost without the delay, or without the restart. With neither the scrub nor the restart, two of four runs lost 3 and 4 blocks.

**Cause.** The `DefectList` is only in memory, and a new term loads it from the repairable marks, which the repair has removed. `can_tolerate_eviction` and `is_last_redundancy` then see no defect. Every lost block had been rewritten, so presumably it went to the bad sector while the slow member's write was omitted.

**Fix (A12).** Before a write to an evicted member is omitted from a row that then has no spare block, `OmissionReader` reads the row's other blocks from their disks, also those that the write replaces.
A media error puts its block into the `DefectList`, so the write stays in the journal until the read-back succeeds or the slow member has stored it. A destage leaves that omission to the home writer.
The rule needs no memory of earlier errors. [The decision](../read-back-of-repairs.md#an-eviction) has the options.

On the real programs, a 3+1 set with 40 unknown sectors and a disk at 2 MB/s lost 62 blocks before the fix, and none after it.
Every member that may be alive [now gets that read](takeover-omits-writes-to-a-slow-member.md). Beside a dead one, an error that no read has found counts as one of the p losses.

**Cost.** While an eviction leaves no redundancy, the first write to each row reads k more blocks. Its effect on the throughput was not measured.

**Tests.** `SlowMemberDamageTest.RestartLosesNoWriteToBlocksThatNoWriteRepairs` and `EvictionLosesNoWriteToUnknownBlocksThatNoWriteRepairs`, and `SlowParityMemberTest.*`.
