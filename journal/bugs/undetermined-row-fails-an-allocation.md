# A first write failed at once while a released extent had an undetermined row

**Found by** the simulator's seed 63029736 at 79bfeab, run by a model. Seeds 63038282 and 63041694 have the same cause.

**Symptom.** After a crash, a volume of a full set trimmed an extent and wrote to it again. The write failed within microseconds, and the extent was free 70 ms later. That breaks S4.

**Cause.** An allocation does not wait for an extent whose row is undetermined (W4), because that would hold up the volume's deletion. The write passed its error on.

**Fix.** The write repeats the allocation, and expires like any blocked request.

**Cost.** If the row stays undetermined, the error takes 3.4 s.

**Test.** `UndeterminedWriteTest.WriteToTheTrimmedExtentWaitsForItsRelease`, which fails without the fix.
