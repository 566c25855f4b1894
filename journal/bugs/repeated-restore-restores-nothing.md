# A repeated restore restores nothing

**Found by** an independent test by a model.

**How it showed.** A restored volume was overwritten in part. The same restore then exited with 0 and changed nothing, also with `--force --verify all`.

**Cause.** The sender stopped as soon as the target had the snapshot, whatever the volume held.

**Fix.** `snapshot send` takes the target's copy as the base, and rewrites what has changed since. The volume that the backup was made of can be the target too, with its bookmark as the base.

**Cost.** A repeated send now fails for a target that is in use or has other data, where it used to exit with 0.

**Tests.** `test_repeated_restore_leaves_the_volume_equal_to_the_backup` and `SendPlanTest.*`.
