# A restored copy deleted the original's backups

**Found by** an independent test by a model, before a release.

**Symptom.** A staging set had restored a live volume under its name. Its job rotated all of that volume's backups out, and the original's job was refused.

**Cause.** Any restored volume inherited the rotation, as after a disaster.

**Fix.** Only a volume of the same set inherits it, and the displaced source takes the target back. The earlier backups can fill the list, as those of a recreated volume
did with `--keep 21`, so a full list now costs the job's own oldest backup.

**Cost.** After a disaster, an operator has to delete the earlier backups.

**Tests.** `BackupPlanTest.CopyInAnotherSetDeletesNoBackupAndYieldsToTheOriginal` and `FullListCostsTheOldestOwnBackupButNeverTheLast`, and
`test_smaller_restored_volume_gets_backups_until_the_original_returns` in `tests/e2e/test_backup_jobs.py`.
