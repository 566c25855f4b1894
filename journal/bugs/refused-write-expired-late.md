# A write to a damaged row expired late

**Finder.** `ecvol-simulate`, run by a model (seed 53000979).

**Symptom.** A write got its error 2% after the bound of P4, while several disks were interrupted in turn.

**Cause.** It waited behind a write to a damaged row that the lane could not admit. That one repeats its reads, and did not count as blocked while they waited for a silent disk.

**Fix.** A write that has been refused once counts as blocked during its further reads.

**Cost.** None.

**Test.** `DamagedRowRequestTest.RefusedWriteExpiresDuringASlowRead`, which failed without the fix.
