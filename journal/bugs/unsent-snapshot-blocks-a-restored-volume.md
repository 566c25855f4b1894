# A job's snapshot made a restored volume refuse writes

**Found by** an independent test by a model, before a release.

**Symptom.** In a set with less free space than the restored data, every write got ENOSPC once the nightly job had a snapshot of the volume. Two restores into one volume
did the same.

**Cause.** The first write gives up the restored snapshot only if it is the volume's only one.

**Fix.** A job's snapshot, which reserves nothing, no longer counts. Several restored snapshots still refuse the write, with an event: they cannot be told from backups
that an operator has sent on, and those must not end without consent.

**Cost.** None.

**Tests.** `test_unsent_snapshot_leaves_a_restored_volume_writable` in `tests/e2e/test_backup_jobs.py`.
