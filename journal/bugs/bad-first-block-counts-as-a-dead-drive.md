# Two bad blocks at the start of a local drive kept it out of the set

**Found by** an independent tester (a model) of local drives.

**Cause.** `EIO` can mean a bad sector or a dead drive. The driver decided by reading one fixed block, the first one, and took a second `EIO` for a dead drive.

**Fix.** It tries the first, the last and the middle block. A dead drive costs two more failed reads.

**Test.** `BadSectorTest.BadFirstBlocksAreMediaErrors`. Before the fix, the connection was lost.
