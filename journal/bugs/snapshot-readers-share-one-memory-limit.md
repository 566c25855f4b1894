# One snapshot's reader can fail the reads of another

**Open.** Confirmed by a model, in the code and in the simulator.

**Symptom.** While the indexes of one volume's snapshots fill `engine.max_snapshot_index_bytes` (4 GiB by default), a read of another volume's snapshot fails if it has keys to load.

**Cause.** `UndoLog` compares one total for all volumes with the limit. It evicts no index for another reader, and releases one only after 10 s without use.

**Attempts.** None for readers. [Compactions](compaction-fails-readers.md) and [rollbacks](rollback-stopped-at-the-index-limit.md) no longer use indexes.

**Test.** `SnapshotKnownBugTest.IndexOfOneReaderFailsNoReadOfAnotherVolume` is an expected failure. `SnapshotTest.IndexesOverTheirLimitRefuseReadsUntilOneIsIdle` asserts today's refusal, so a fix must replace it.
