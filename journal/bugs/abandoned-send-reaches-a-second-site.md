# A second site gets the partial copy of an abandoned send

**Found by** an independent test by a model.

**Symptom.** After `snapshot abandon-send` on a vault's half-received volume, the vault's own job stored its mix of two days at the second site, with exit status 0.

**Cause.** The command erases the claim, which is the only sign that the content is partial, and the volume stays a backup's volume.

**Open.** Erasing that mark too would change nothing, because the job then copies it as an ordinary volume. A stored mark of an abandoned copy would let the job send the last complete backup. It was not built.

**Tests.** `test_second_site_gets_no_abandoned_copy` in `tests/e2e/test_backup_jobs.py` is expected to fail.
