# States of the job that stopped a volume's backups for good

**Found by** an independent test by a model.

**Symptom.** After a repaired bad block, with a full target, and with a long label, every later run failed, also with a lower `--keep`.

**Cause.** The job repeated its unsent snapshot before anything else, took no new one until that succeeded, and applied retention only after a success.

**Fix.** An earlier snapshot whose send fails is replaced by a new one. A send that lacks space applies retention and is repeated. A source without room for a snapshot
gives up its bookmark. A label that leaves no room for `--keep` is refused by the first run.

At first a second site's older bookmark kept a full target from giving up the backup that was due, although a bookmark keeps no copies.

**Cost.** A state that fails to be sent twice is not kept. `--keep 25` takes labels of at most 14 characters.

**Tests.** `BackupPlanTest.EveryStateLeadsToANewBackupAndKeepsForeignSnapshots`, and `test_backup_replaces_a_snapshot_that_has_a_bad_block`,
`test_lower_keep_count_frees_a_full_target` and `test_keep_count_that_cannot_fit_is_refused_at_the_first_run` in `tests/e2e/test_backup_jobs.py`.
