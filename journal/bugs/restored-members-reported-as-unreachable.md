# Restored members were reported as unreachable

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All members were restored from a backup, and a spare that had become a member after the backup was still listed. The set stayed unavailable, and the status called the restored members unreachable.

**Cause.** That spare proves that the others are older copies, so the refusal is right: serving them would lose acknowledged writes without consent. But a standby's status had one reason for every missing member.

**Fix.** The reason names the members that are older copies, and the disks to restore or detach. A standby describes a missing member as "unreachable or not current". The runbook has the step.

**Not examined.** With over 64 terms since the backup, the later disk deposed the restored controller repeatedly in one run.

**Test.** `SetBindingTest.RestoredSetNamesTheLaterDiskThatOutdatesIt`.
