# A job's snapshot made a restored volume refuse writes

**Found by** an independent test by a model, before a release.

**Symptom.** In a set with less free space than the restored data, every write got ENOSPC once the nightly job had a snapshot of the volume. Two restores into one volume
did the same.

**Cause.** The first write gives up the restored snapshot only if it is the volume's only one.

**Fix.** A job's snapshot, which reserves nothing, no longer counts. Several restored snapshots cannot be told from backups that an operator has sent on, which must not end without consent.
They stay, and the volume [takes writes without their reservation](received-snapshots-fail-a-guests-writes.md).

**Cost.** None.

**Tests.** `test_unsent_snapshot_leaves_a_restored_volume_writable` and `test_volume_is_writable_after_two_restores` in `tests/e2e/test_backup_jobs.py`.
