# Received snapshots fail a guest's writes in a full set

**Open.** Confirmed by a model, in the code and in the simulator. [Two restores](unsent-snapshot-blocks-a-restored-volume.md) are one case of it.

**Symptom.** A guest's first write to the target of a send is refused if the set lacks the space for an overwrite of its data. On a copy that 5.0.0 has stored, writes fail once the set is full.

**Cause.** A received snapshot never expires, and its volume [reserves only what a send needs](../snapshot-space.md#backups). `ExportedVolume::admit_first_write()` makes the ordinary reservation, or fails the write; it gives up only the single snapshot of a restore.
A copy of 5.0.0 may have no reservation at all, and `get_expiry_rank()` then keeps the snapshot instead of admitting the write.

**Attempts.** An expiry was rejected, because it would end a backup without consent.
8311e680 admitted the write without the reservation, and let the log grow into the free space. It was reverted after an independent review by a model: a stray writer of a backup's volume could use up a vault's free space,
and its last write failed with `EIO` after 3.4 s, where the first one now fails at once with `ENOSPC`. It also needed two weaker tests. A further attempt has to return `ENOSPC`, and leave the space that other sends need.

**Test.** `SnapshotKnownBugTest.VolumeWithReceivedSnapshotsBecomesWritableInAFullSet` is an expected failure. It shows the refused reservation of the first write. The case of 5.0.0 follows from the code and has no expected failure.
