# A full disk that stored parts of refused writes delayed the spare

**Found by** a simulator test that required the spare.

**Symptom.** The target of a rebuild became full under load and kept losing its sessions. In 4 of 12 simulated runs, which differed in the time at which it became full,
the set was still degraded and the spare unused after ten times `spare_timeout` and 29 disconnects.

**Cause.** The disk accepted a few more rows in each session, and any progress reset `AbsenceTimer`.

**Fix (S2).** Partial progress does not count for 4 × `absence_timeout` after a refused write, which exceeds the longest delay between two sessions. The simulator's `AbsenceCheck` has the same rule.

**Cost.** A disk that keeps refusing writes is given up, even if it would have finished in the end. A drive that reports `EIO` looks like a lost connection, so its progress still counts.

**Tests.** `FailingDiskTest.SpareReplacesAFullDiskThatMakesProgressInEachSession`, which depends on no seed, and `FailingDiskTest.SpareReplacesAFullDiskThatTearsWrites`.
