# A backup hung despite its timeout, and no alert said so

**Found by** an independent test by a model.

**Symptom.** With the source's controller paused, `--timeout 15s` had not ended the command after 180 s. The unit had no timeout, so its timer would never have fired
again.

**Cause.** NBD requests had no timeout, and the deadline was checked only between windows. No metric described backups.

**Fix.** Every NBD and admin request ends at the deadline, and a connection without any reply for 60 s counts as lost. The unit ends after 22 hours. The source's
controller exports the time of each job's bookmark and a stored record of a failure, and two alerts use them. The same case now ended after 18 s, of which 3 s were the
attempt to record the failure.

**Cost.** One series for each volume and label.

**Tests.** `test_timeout_ends_a_backup_whose_source_hangs` and `test_metrics_keep_the_last_backup_and_a_failure_through_a_restart` in `tests/e2e/test_backup_jobs.py`, and
`packaging/prometheus/alerts_test.yml`.
