# A mutual backup overwrote the original volume

**Found by** an independent test by a model, before a release.

**Symptom.** After one write to a backup's volume, the vault's own job sent that volume back over the idle original, with exit status 0. It also overwrote a volume that
was just restored, and took a larger empty volume of the same name.

**Cause.** The job took any target without copies, and any copy of its source's snapshots, for its own. The sender then only checked that the target equalled one of its
snapshots or bookmarks.

**Fix.** A copy that an operator has made of a backup is no link, and a job takes a target without a link only if a send has created it.
The first fix still took an empty volume that was no larger than the source, for users who prepare their targets. Nothing tells such a volume from a guest's new disk, so that rule is deleted,
with two siblings: a former target that a client has trimmed completely, and a volume that is created between the job's plan and its send.

The same test then found two more paths: an original that had once been a backup's volume, and a forced restore into one. A job now refuses the volume that its source's stored owner names,
`send --force` ends the mark of a backup's volume, and a vault's job refuses a restored volume (`test_job_leaves_an_original_that_was_once_a_backups_volume`, `test_job_of_the_vault_leaves_a_forced_restore`).

An independent test by a model found that a zeroed former target was still filled once its backups were deleted, because a check without a reference accepts zeros. `plan_send()` now refuses such a volume, unless a send has left it partial.
`SendPlanTest` had asserted that no backup is refused there. It now asserts that for a backup's volume and for an unfinished send.

**Cost.** A prepared target needs one `snapshot send`. So does an empty one that a job of 5.0.0 had created just before it was killed, unless it is deleted.

**Tests.** `BackupPlanTest.JobOfTheTargetsSetLeavesTheOriginalAndARestoredVolume` and `VolumeThatNoSendHasMadeIsRefused`, the `test_job_*` of `tests/e2e/test_backup_targets.py`, and
`test_job_of_the_vault_leaves_the_original_of_a_volume_that_it_has_taken_into_use` in `tests/e2e/test_backup_jobs.py`.
