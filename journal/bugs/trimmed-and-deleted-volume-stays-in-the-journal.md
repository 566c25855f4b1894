# A volume that is trimmed and then deleted stays in the journal

**Found by** an independent tester (a model) of the volumes.

**How it showed.** After `blkdiscard` and `volume delete`, the data was still in the journal segments, and `unerased_journal_bytes` was 0.

**Cause.** Only the freeing of a deleted volume's extents requested the erasure, and this volume had none left.

**Fix (J10).** The deletion of a volume without extents commits the request before the removal, so a crash cannot separate them. Trimmed extents that are still being drained at the deletion request it too.

**Cost.** Such a deletion takes one more checkpoint.

**Test.** `*TrimmedDeletedVolumeTest.*`.
