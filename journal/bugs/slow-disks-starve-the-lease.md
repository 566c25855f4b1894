# Reads hang while every disk is slower than the lease (open)

**Found by** a model, in a directed simulator test. It has not been tried on real processes.

**Symptom.** With a latency of `lease_duration` on every disk, writes succeed, and a read gets no answer until the disks are faster. At 93% of that latency it succeeds.

**Cause**, from reading. A read needs the lease, which counts from the start of a checkpoint, so each lease has expired before it is committed. The wait has no timeout while the members are connected.

**Not fixed.** No fix was attempted. An answer without the lease could be stale, so the read would have to fail, or wait for a checkpoint that began after it.

**Test.** `FailoverTest.ReadEndsWhileEveryDiskIsSlowerThanTheLease`, an expected failure.
