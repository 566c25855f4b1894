# Deleted snapshots filled a volume's list

**Found** by an independent test by a model.

**How it showed.** A volume with one old snapshot and an hourly rotation refused its third snapshot after 346 rounds.

**Cause.** A hidden log was merged only if that freed half of it. With ever new blocks none did, and each kept its entry.

**Fix.** Beyond eight hidden logs, a volume merges them regardless, oldest first.

**Test.** `SnapshotCompactionLimitTest.RotationBesideAnOldSnapshotLeavesFewHiddenLogs`.

**Cost.** Such a block is copied once more, in the background.
