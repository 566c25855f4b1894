# A guest with few writes made a backup from slow disks four times as slow

**Fixed.** Found by an independent test by a model, in a [change](../backup-throughput.md#what-each-change-gains) that no release had.

**Symptom.** With disks of 5 ms and a guest with 50 writes/s, a backup of 252 MiB took 17 to 19 s instead of 4.3 to 4.9.

**Cause.** A thread with any recent write ran only 128 KiB of background reads. That bounds a backup's CPU time on NVMe drives, but leaves the thread idle on slower disks.

**Fix.** The capacity grows by an eighth in each 5 ms in which the thread is at most 70% busy, up to the 1 MiB that it had before, and otherwise halves. One run then took 4.8 s.
A capacity in proportion to the reads' latency was not built, because a saturated thread raises that too. The `backup` scenario was not run again; its threads never poll, so they should stay at the minimum.

**Test.** `VolumeAdmissionTest.BackgroundReadsBesideWritesFollowTheThreadsUtilization`.
