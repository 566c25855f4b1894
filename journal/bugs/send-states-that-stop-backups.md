# States of a send that stop a volume's backups for good

**Found by** independent tests by a model. The larger target was found while fixing the others.

| State | Cause | Fix |
|---|---|---|
| The volume was restored from a backup. The error advised deleting that backup. | The sender recognized a copy of its snapshot, but not the snapshot that its own was a copy of. | One symmetric test of equal content |
| An older backup was restored, and the target holds a later or larger one. | The target was compared with the common snapshot only, and had to fit. | It is compared with its newest copy. The snapshot gets the source's size, and the rest of the volume is zeroed. |
| The target got another snapshot during the verification. | Only the last snapshot could be renamed. | Any can. A reader has resolved the names when it opened its export. |
| The snapshot has a bad block that the volume no longer has. | The error did not tell that a repetition is useless. | It has its own code, and the claim lets a later snapshot of the source overwrite the partial copy. |

**Cost.** None was seen.

**Tests.** `test_restored_older_and_smaller_backup_gets_backups_again`, `test_snapshot_of_the_target_does_not_stop_a_verification` and `SendPlanTest.*`.
