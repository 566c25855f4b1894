# A write waits for several expiries of snapshots

**Found** by one of about 2,900 random runs (seed 96110079, on a commit that was rebased later).

**How it showed.** In a full set with a slow disk, a write of 37 blocks succeeded after 1.3 times the I/O timeout.

**Cause.** Its copies needed five extents. An undo log gets one at a time, and each may need an expiry, the destage of the lane and the zeroing of the freed extents. A cut meanwhile repeats the saves.

**No broken promise.** At most p members were lost, so P4's bound does not apply, and P7 forbids an error. No program can bound a write on disks of any slowness without failing it.
The simulator had demanded more, and [no longer does](../timeouts.md#one-history-for-each-request) while a disk reports media errors slowly in a set with snapshots.

**Not built.** An expiry ahead of the need hides the wait only for writes of less than half an extent. Expiring the volume's own snapshots after a timeout would give up snapshots for latency.
A write could instead request all of its extents at once. At the real size, an extent holds more than the largest write.

**Test.** `SnapshotSpaceTest.WriteThatNeedsSeveralExpiriesOnSlowDisksSucceeds` replaces the expected failure that demanded the bound.
