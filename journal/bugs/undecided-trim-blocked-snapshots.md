# One bad block kept a volume's whole group from getting snapshots

**Found by** seed 110001839 on 1edc8667.

**Symptom.** In a healthy set, `snapshot create` kept failing with "timeout while waiting for the outcome of a trim".

**Cause.** An interrupted trim had committed, and waited for an unreadable partial block. A cut waited for that trim, because the snapshot would otherwise have saved the block's old bytes.

**Fix.** The cut goes ahead. The write that zeroes the block saves nothing, because the trim has saved it for the older snapshots. A newer snapshot shares the block, and its reads wait for those zeros.

**Test.** `LongTrimTest.SnapshotGetsTheZerosOfUnreadablePartialBlocks`, which replaces the test that required the error.
