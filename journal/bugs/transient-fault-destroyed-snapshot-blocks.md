# A transient fault made blocks of a snapshot unreadable for good

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** Three disks of a 10+2 set paused for 2.5 s during trims, and came back intact. Up to 103 MiB of the snapshots then failed every read, while health was OK. Media errors that ended later had the same result.

**Cause.** A write whose read of the old content failed stored the key "lost" and went on. That included a read that had only expired with its request. A first fix excluded the expiry, and left media errors.
The random runs excused every failed read of a snapshot that had seen unreadable rows, so they could not notice.

**Fix.** The key "lost" needs the poison that `bad-block discard` writes. Any other bad block blocks the write, which fails at its timeout. Blocks that have a key are no longer read.
Each term reads the logs' key blocks in the background, and `health` and `bad-block list` report the lost blocks, also those that 5.0.0 has recorded. [The decision](../snapshot-content-and-rollback.md) has the alternatives.

**Cost.** A guest can no longer heal a bad block by overwriting it while a snapshot needs that block: the operator has to discard it, or delete the snapshots. The scan reads about 0.2% of the logs' size after each takeover.

**Tests.** `TransientDamageTest`, `SnapshotContentTest` and `test_only_a_discarded_block_is_lost_and_health_reports_it`. Without the excuse, 5 of the seeds 1 to 400 fail on the old code.
They replace `SnapshotDamageTest.UnreadableOldBlockFailsInTheSnapshotAndNotTheWrite`, which required the loss.
