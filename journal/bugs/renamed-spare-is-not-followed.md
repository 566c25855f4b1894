# A renamed spare was not followed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A spare returned at another listed address, as after a boot that renames devices. The health reported `SPARE_UNUSABLE`, and a dead member got no spare.

**Cause.** A checkpoint recorded only a spare's address.

**Fix.** The spare's drive record holds 32 bits of its disk UUID, in a field that was 0. If that disk is not at the recorded address, the controller searches the listed disks and the other
spares' addresses for a disk of the set with those bits and no checkpoint. It does so before it claims a blank disk at the old address.

**Rejected.** Following any claimed disk without a checkpoint. That would take a spare back which the operator had removed while it was unreachable.

**Cost.** Each attempt on a missing spare probes the listed disks that are no members. A spare of an earlier release is followed only after it has been reserved once.

**Tests.** `SpareUseTest.*Followed*` and `SpareUseTest.RemovedSpareIsNotTakenForAMissingOne`.
