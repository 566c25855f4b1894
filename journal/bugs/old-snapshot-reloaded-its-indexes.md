# Each read of an old snapshot loaded all its indexes again

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** With seven logs of 64 GiB and 1 ms of disk latency, every read of 4 KiB took over a minute.

**Cause.** An index was released after 10 to 20 s without use, also while the same read was loading the later ones.

**Fix.** A load keeps all indexes of its volume, reads more key blocks at once, and a large index stays longer while memory is free. The [decision](../snapshot-content-and-rollback.md#indexes) has the numbers.

**Cost.** Idle indexes can keep half of `engine.max_snapshot_index_bytes` for ten minutes.

**Test.** `UndoLogScanTest.IndexStaysWhileThoseOfTheLaterLogsAreLoaded`.
