# A backup skipped a volume whose snapshot had expired

**Found by** an independent test by a model.

**Symptom.** The source became full while an earlier volume was being sent. The later volume got no backup, no message named it, and the exit status was 0.

**Cause.** The job sent the readable snapshots that it found, and finding none was no error.

**Fix.** A volume is finished only when this run has sent the snapshot with this run's name and the target lists its copy. Every other end is an error.

**Cost.** None measured.

**Tests.** `BackupPlanTest.ExpiredOrDeletedNewSnapshotIsAnError`, and `test_snapshot_that_vanishes_before_its_send_is_a_failure` in `tests/e2e/test_backup_jobs.py`.
