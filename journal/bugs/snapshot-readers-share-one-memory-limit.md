# One snapshot's reader failed the reads of another

**Fixed.** Confirmed by a model, in the code and in the simulator.

**Symptom.** While the indexes of one volume's snapshots filled `engine.max_snapshot_index_bytes` (4 GiB by default), a read of another volume's snapshot failed if it had keys to load. A snapshot whose own keys exceeded the limit could never be read.

**Cause.** An index had all keys of its log, and one total for all volumes was compared with the limit.

**Fix.** No read is refused. An index is now a [window](../snapshot-content-and-rollback.md#windows) of the volume's blocks, which shrinks to its share when the total exceeds the limit. A read outside it scans the log again.

**Cost.** None below the limit. Above it, an ascending reader scans its logs once for each window, and a random one for nearly every batch of concurrent reads. The total can exceed the limit by what other volumes load in 250 ms, and by 16 KiB for each log of a running read.

**Tests.** `SnapshotTest.IndexOfOneReaderFailsNoReadOfAnotherVolume` and the four of `IndexLimitTest` fail without the fix. `IndexWindowTest` and `IndexAccountTest` cover the shrinking and the shares. A third of the random runs have a limit of one byte.
