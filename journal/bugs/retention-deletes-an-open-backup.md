# Retention deleted a backup that was being read

**Found by** an independent test by a model.

**Symptom.** The nightly run deleted the oldest backup under a restore or another reader, whose reads then failed.

**Cause.** The job used `snapshot/delete`, which ignores readers.

**Fix.** The job's own operation refuses a snapshot that a connection has open or whose bitmap it has read. The job waits 3 s, because its own connections may not have
ended yet, and then leaves that backup to a later run. A client that opens the backup during the deletion's commit still loses it.

**Cost.** 3 s for each such backup and run.

**Tests.** `test_retention_spares_a_backup_until_its_reader_has_ended` in `tests/e2e/test_backup_jobs.py`.
