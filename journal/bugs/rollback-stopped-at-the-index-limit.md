# A rollback stopped midway, and its volume never opened again

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** After its preparation had passed, a rollback failed with the error of `engine.max_snapshot_index_bytes`, and so did each repetition. With the default limit that took about 2 TB of changes.

**Cause.** The rollback held the indexes of all logs since its snapshot. Its own writes added as many keys to the newest log, and other volumes' readers shared the limit.

**Fix.** It reads the logs in order, and keeps one bit for each block that it has seen. It uses no index, so a volume that 5.0.0 has left closed only needs the command again.

**Cost.** Blocks are restored in the order of their first overwrite, so fewer adjacent ones share a request. `remaining_bytes` is an upper bound, and drops to 0 at the end.

**Tests.** `RollbackTest.NeedsNoMemoryForIndexes` and `RollbackTest.ContinuesAfterALaterLogIsMerged`.
