# A second site gets the partial copy of an abandoned send

**Found by** an independent test by a model.

**Symptom.** After `snapshot abandon-send` on a vault's half-received volume, the vault's own job stored its mix of two days at the second site, with exit status 0.

**Cause.** The command erases the claim, which is the only sign that the content is partial, and the volume stays a backup's volume.

**Fix.** The commit that ends a claim on a closed volume stores the attribute `abandoned`, unless the sender has verified the copy. The catalog refuses a job's snapshot of such a volume, so the job
takes its path for a half-received one: it sends the last complete backup, or fails. A client's write, a rollback, a freeze and a complete send erase the attribute.

Erasing the mark of a backup's volume instead would have changed nothing, because the job then copies it as an ordinary volume. An operator's snapshot stays allowed, for example before a repair of the file system.

**Cost.** A target that a guest has used under 5.0.0 after an interrupted send gets backups again only after its next write. Its job fails until then, and says so.

**Tests.** The `test_*abandoned*` of `tests/e2e/test_backup_targets.py`, and `ReceivedVolumeTest`.
