# A full target let completed backups expire

**Found** by an independent test by a model.

**How it showed.** A nightly run to a set with little free space expired earlier backups, also those of another source, and some such runs exited with 0.

**Cause.** A backup was an ordinary snapshot. The send's writes, or those of any other volume, could make it expire.

**Fix.** A snapshot with an origin is never chosen for an expiry, whatever the reserve. A send durably reserves its space first, and a write beyond that fails. See [the design](../snapshot-space.md#backups).

**Tests.** `SnapshotReservationTest.BackupNeedsOnlyTheSpaceOfItsSendAndNeverExpires` and `BackupIsProtectedDespiteAReserveOnceAGuestUsesItsVolume`.

**Cost.** A client can write a backup's volume only if the set has the space for an overwrite, or after its backups are deleted.
