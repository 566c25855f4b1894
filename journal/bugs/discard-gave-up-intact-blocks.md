# A discard gave up intact blocks, and the list omitted blocks

**Found by** an independent tester (a model) of the recovery procedures, and a review of the code.

**Symptom.** After the loss of a log row beside two absent members, `bad-block discard` gave up 4,112 of 8,192 blocks. After a scrub it would have restored all of them.
`bad-block list` was empty while every block read as an error. It also omitted the blocks of a damaged row ahead of a rebuild's cursor, which a discard then gave up.

**Cause.** The discard treated a member's distrust as final, although a scrub can end it. The list named only lost marks, and the first 4,096 damaged rows while a member was disconnected.

**Fix.** The discard decides each row a second time without the distrust. If that restores a block, it leaves the row, and the command names the scrub and exits with 1.
It gives the row up only if a finished scrub has seen the member return a wrong block in rows that it had repaired. The list walks all damaged rows, and the rows without entries that have no spare block.

**Rejected.** Never giving such blocks up: the only remedy for a disk that keeps losing writes would be its copy, which ends the distrust and makes the discard believe wrong bytes.

**Cost.** Such rows need a scrub, and so every member in sync, before they can be given up. A restart forgets the failed scrub. The time of the longer list was not measured.

**Tests.** `LogDamageTest.DistrustMakesNoLossFinal`, `LogDamageTest.BlocksThatNothingVerifiesAreListedBeforeARebuild`, `UnreadableReportTest.ListNamesWhatADiscardGivesUp*` and `DistrustTest.Outlasts*`.
