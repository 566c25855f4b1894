# A discard gave up intact blocks, and the list omitted blocks

**Found by** an independent tester (a model) of the recovery procedures, and a review of the code.

**Symptom.** After the loss of a log row beside two absent members, `bad-block discard` gave up 4,112 of 8,192 blocks. After a scrub it would have restored all of them.
`bad-block list` was empty while every block read as an error. It also omitted the blocks of a damaged row ahead of a rebuild's cursor, which a discard then gave up.

**Cause.** The discard treated a member's distrust as proof of wrong blocks. The list named only lost marks, and the first 4,096 damaged rows while a member was disconnected.

**Fix.** The discard decides each row a second time without the distrust. If that restores a block, it leaves the row and exits with 1. The controller cannot tell a disk that has corrupted only its checksums from one that has
corrupted these rows too, so the operator chooses with `--distrusted believe` or `--distrusted discard`. A scrub that leaves bad blocks ends no distrust. The list walks all damaged rows, and the rows without entries that have no spare block.

**Failed attempt.** The first version asked for a scrub, which ended or confirmed the distrust. An independent tester (a model) of the checksums showed that this scrub verified none of the rows in question:
762 of 2,048 blocks then read with wrong content. With two distrusted members, the discard and the scrub also waited for each other.

The same tester found that a restart ended the distrust unless checksums were lost already, after which a discard served 928 wrong blocks. Every checkpoint now stores it (`DistrustTest.OutlastsARestart*`).

**Fixed later.** [The list omitted the blocks whose table block is unreadable](list-omits-blocks-with-unreadable-checksums.md), and [a copy of a distrusted member ended its distrust](replacement-ended-the-distrust.md).

**Cost.** A second command for such rows. The time of the longer list was not measured.

**Tests.** `LogDamageTest.DistrustMakesNoLossFinal`, `LogDamageTest.BlocksThatNothingVerifiesAreListedBeforeARebuild`, `UnreadableReportTest.ListNamesWhatADiscardGivesUp*` and `LargeDamageTest.MemberOfGarbage*`.
