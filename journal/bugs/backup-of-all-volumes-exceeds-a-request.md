# `backup --all` exceeded the size of a request

**Found by** an independent test by a model.

**Symptom.** With 1,800 volumes named by UUIDs, the command got HTTP status 413 and backed nothing up.

**Cause.** It listed the names in one request, whose limit is 64 KiB.

**Fix.** It lists the volumes' ids, of at most 11 bytes each, so 4,096 volumes still form one group. A group that the volume table refuses is halved, and the command says
so.

**Cost.** None measured.

**Tests.** `test_all_takes_one_snapshot_of_volumes_whose_names_exceed_a_request` in `tests/e2e/test_backup_jobs.py`.
