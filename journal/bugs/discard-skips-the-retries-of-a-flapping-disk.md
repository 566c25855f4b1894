# `bad-block discard` can give up readable rows of an absent or flapping disk

**Found by** an independent test by a model, on 5057e4d6. Release 5.0.0 has the fault too.

**Symptom.** 24 rows of a 4+2 set had media errors on two disks, and errors that end the session on a third. That fault ended for 12 rows, and the command gave up all 12 and exited with 0. It kept them if there were only 6 rows, or if the reads hung instead. It also gave up all of 6 rows with ordinary media errors that had ended on a disk whose server was down, although the runbook says that it leaves such rows.

**Cause.** The retry of a block that is still bad ends the session. The disk is flapping by then, so it reconnects later than `retry_refused_reads` waits, and that function ignores the timeout. `list_refused_blocks` skips a slot without a session. The rows are then given up while the member is absent, because its marked blocks do not count as needing it.

**Cost of the retries.** 16 rows with hung reads on three disks take 110 s, against 0.2 s in 5.0.0. With two dead disks, the command delays another volume's requests by up to 2.5 s for 14 s, and then refuses.

**Fix (A5).** A block is given up only if its disk has just failed to read it: with a media error in the discard's window, or in the retry before that. Every other marked block counts as that of an unreachable member, so its row is left and the command exits with 1.

- The retries cover every marked block of a disk whose reads hang or end its session. Each waits until a session has lasted for an eighth of `absence_timeout`.
- The window does not read a block again whose retry has failed, and does not write to such a disk.
- `confirm_catalog_loss` had the same mistake, and also ignored the deadline of its retries. It now finishes them, and refuses while a member with marked blocks in the catalog has no session.

**The first attempt** only waited for the disk, and left the rows of an absent member. In six seeds the command then needed 4 to 9 runs, and in one it had not ended after 100, because the windows kept ending the session.
In another it still gave up a readable row, presumably because a background read ended the new session during the retry. With the final rule, 16 of 16 seeds ended in one run.

**Cost.** A dead member with a marked block in the row has to be replaced before the discard, like one with a valid block. Each retry that ends a session takes over a second.
`catalog restore` can outlast the command's timeout if many reads hang.

**Tests.** `RefusedBlockTest.Discard*`, `CatalogRecheckTest.RestoreGivesUpNoMarkedBlockOfAnAbsentMember`. Two tests of `HeldWriteTest` had discarded the marked block of an absent member. That member has now missed a write of the block.
