# Mutual backups deleted each other

**Found by** an independent test by a model.

**Symptom.** Two sets that ran `snapshot backup --all` to each other sent the received backups back, deleted them, and exited with 0. An operator's snapshot with a name
of the same form was deleted too.

**Cause.** The job took every snapshot named LABEL-TIME for an unsent one of its own.

**Fix.** Each snapshot stores its creator, and a backup's volume stores its source and the sets that the data has passed. See [the design](../backup-jobs.md).

**Cost.** 3 bytes for an operator's snapshot, 7 for a job's, and about 40 for a backup's volume. The command needs upgraded controllers on both sides.

**Tests.** `test_mutual_backups_keep_the_received_ones`, `test_job_leaves_an_operators_snapshots_with_its_names` and
`test_shared_target_refuses_a_second_source_with_the_same_name` in `tests/e2e/test_backup_jobs.py`, `BackupPlanTest`, and `tests/e2e/test_backup_model.py`.
