# Backups inherit a bad block of their target, and a restore stops at it

**Found by** a code review by a model, which reproduced it.

**How it showed.** After one row of the target was lost, every later backup reported a verification and could not be read. A restore ended at the first bad block.

**Cause.** Only the blocks that either side had changed were copied and compared. Any read error ended the copy.

**Fix (S1).** The target's listed bad blocks count as changed, and so does any block that it cannot read during the comparison.
Overwriting one makes its loss final for the earlier backups, so the send fails and names `bad-block discard` until the operator has run that. A restore copies all other blocks, names the bad ones, and keeps its target closed.
`--accept-data-loss` writes zeros for them, and creates no snapshot. NBD has one error for a bad block, an outage and a deleted snapshot, so a block counts as bad only if it fails twice while both sets serve and the snapshot exists.

**Limit.** Damage in an unchanged block that no read or scrub has met is unknown to the target too. `--verify all` finds and repairs it.

**Cost.** One `bad-block/list` for each send.

**Tests.** `test_bad_blocks_of_the_target_are_copied_again`, `test_restore_copies_all_but_the_bad_blocks` and `test_deleted_snapshot_is_not_taken_for_bad_blocks`.
