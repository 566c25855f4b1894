# A compaction made the reads of other snapshots fail

**Found** by an independent test by a model.

**How it showed.** After a snapshot of one large volume was deleted, the backups of other volumes failed with `ENOSPC`.

**Cause.** The compaction loaded the readers' indexes, which filled `engine.max_snapshot_index_bytes`. It did so again after every change of any snapshot.

**Fix.** It streams the keys, with one bit for each block, and keeps its estimate until the logs before the hidden one change.

**Test.** `SnapshotCompactionLimitTest.CompactionTakesNoMemoryFromReaders`.

**Cost.** A merge reads the keys twice.
