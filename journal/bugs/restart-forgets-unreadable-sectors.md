# A slow member can cost acknowledged writes to sectors that stay unreadable

**Found by** an independent test by a model, on 5057e4d6.

**Symptom.** A scrub found 80 persistent media errors on one disk of a 3+1 set, and the controller restarted cleanly. Another disk then answered after 400 ms for 15 s under random writes. Two runs lost 11 and 5 blocks for good, and a 10+2 set with a dead disk lost one. Nothing was lost without the delay, or without the restart. With neither the scrub nor the restart, two of four runs lost 3 and 4 blocks.

**Cause.** The `DefectList` is only in memory, and a new term loads it from the repairable marks, which the repair has removed. `can_tolerate_eviction` and `is_last_redundancy` then see no defect. Every lost block had been rewritten, so presumably it went to the bad sector while the slow member's write was omitted.

**Open.** No fix has been tried. Storing the defective and unconfirmed rows as marks would end the case with a restart, and a part of [the scrub's false success](scrub-forgets-failed-repairs.md). For sectors that no read has found, new blocks would have to be read back before an omitted write takes their row's last spare block. That case has no test.

**Expected failures.** `SlowMemberDamageTest.RestartLosesNoWriteToBlocksThatNoWriteRepairs`.
