# One failed run ended the backups of a send that 5.0.0 had left unfinished

**Found by** an independent test by a model, before a release.

**Symptom.** The target was full in the first night after the upgrade. Every later run failed, because the target differed from its snapshot.

**Cause.** The job replaced the unsent snapshot, which alone shows that the half-copied blocks are that send's.

**Fix.** That snapshot stays until the send has claimed the target, unless it has bad blocks.

**Cost.** None.

**Tests.** `test_failed_run_keeps_the_snapshot_of_an_unfinished_send_of_release_5` in `tests/e2e/test_backup_jobs.py`.
