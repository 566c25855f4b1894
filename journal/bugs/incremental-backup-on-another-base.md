# An incremental backup was stored on another base

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After one full backup to a second copy, or after the guest's set was restored from an older copy, `back_up_disk NAME incremental` exited with 0. The restored backup had 256 wrong blocks.

**Cause.** The recipe checked only that the copy had a snapshot. Nothing tied the bitmap to that snapshot. A sibling: a failed backup leaves data in the copy that no snapshot has, and the bitmap of a restored volume does not cover it.

**Fix.** The bitmap's name holds the id and the time of its snapshot, so QEMU finds no bitmap for any other base. An incremental backup first reverts the copy to its last snapshot.

**Cost.** A failure between the snapshot and the new bitmap now needs a full backup. Each backup runs two more `qemu-img` commands.

**Tests.** `test_incremental_backup_after_a_full_one_to_another_copy_is_refused` and `test_incremental_backup_of_a_restored_volume_is_complete_or_refused`.
