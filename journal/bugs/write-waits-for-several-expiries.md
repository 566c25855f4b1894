# A write waits for several expiries of snapshots

**Found** by one of about 2,900 random runs (seed 96110079, on a commit that was rebased later).

**How it showed.** In a full set with a slow disk, a write of 37 blocks succeeded after 1.3 times the I/O timeout.

**Cause.** Its copies needed five extents. An undo log gets one at a time, and each may need an expiry, the destage of the lane and the zeroing of the freed extents. A cut meanwhile repeats the saves.

**First decision.** No promise bounds a write within p losses, so the known issue was dropped and the simulator's bound was suspended during slow media errors in a set with snapshots. That fixed nothing.

**Fix.** A write requests all extents for a part of its copies at once. The expiries follow each other at once, and their extents are drained and zeroed together. The simulator's bound applies again.
By default no write waits for an expiry at all, because [its space is reserved](../snapshot-space.md).

**Not built.** An expiry ahead of the need hides the wait only for writes of less than half an extent.

**Test.** `SnapshotSpaceTest.WriteThatNeedsSeveralExpiriesEndsInTime`, which was the expected failure.
