# Received snapshots fail a guest's writes in a full set

**The refusal of the first write is fixed, and the failure in a full set is open.** Confirmed by a model, in the code and in the simulator. [Two restores](unsent-snapshot-blocks-a-restored-volume.md) are one case of it.

**Symptom.** A guest's first write to the target of a send was refused if the set lacked the space for an overwrite of all its data, however little the guest wrote. Writes still fail once the set is full.

**Cause.** A received snapshot never expires, and its volume [reserves only what a send needs](../snapshot-space.md#backups). `ExportedVolume::admit_first_write()` made the ordinary reservation, or failed the write.

**Fix.** Without that space, the volume enters the state that a copy of 5.0.0 already had: its log grows into the free space, health warns, and the set makes the reservation once it can.
That state let an operator's snapshot expire, which only 5.0.0 had announced, so the expiry now needs a snapshot of that release in a volume without a copy.

**Cost.** A stray writer of a backup's volume can use up a vault's free space. Its last write then fails with `EIO` after its timeout, where the first one failed with `ENOSPC`.

**Open.** An overwrite in a full set has room for either the old block or the new one. An expiry was rejected, because it would end a backup without consent, and reserving the overwrite at each send would halve a vault's capacity.

**Tests.** `SnapshotReservationTest.ReceivedVolumeWithoutItsReservationUsesFreeSpaceAndKeepsItsSnapshots`, `test_volume_is_writable_after_two_restores` and `test_write_to_a_full_vault_expires_no_backup`.
`SnapshotKnownBugTest.ReceivedSnapshotsFailNoWriteInAFullSet` is an expected failure.
