# A full disk that stores parts of refused writes delays the spare (open)

**Found by** a simulator test that required the spare.

**Symptom.** The target of a rebuild becomes full under load and keeps losing its sessions. In 4 of 12 simulated runs, which differed in the time at which it became full,
the set was still degraded and the spare unused after ten times `spare_timeout` and 29 disconnects. The other 8 had activated the spare by then.

**Cause** (from reading). Each refused write stores some of its blocks, so a repeated write eventually succeeds. Any progress resets `AbsenceTimer`.

**Test.** `FailingDiskTest.SpareReplacesAFullDiskThatTearsWrites`, an expected failure. The seed decides which blocks are stored, so a change that shifts the
simulator's random numbers can remove the failure without a fix. Try other fill times before closing this bug.
