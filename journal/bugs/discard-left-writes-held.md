# Writes to discarded rows stayed held while a member was dead

**Found by** an independent tester (a model) of the core.

**Symptom.** Three members of a 4+2 set had media errors in the same rows, and one of them died. `bad-block discard` succeeded, but writes to those rows stayed in the journal, and failed once they filled their budget. Health kept advising the discard.

**Cause.** The destage leaves a row with lost blocks alone while any member has a repair mark there, because those bytes may restore a block. It reads marks, not the checksum entries that record a discard, and the dead member kept its mark.

**Fix.** Every discard sets the row's `discarded` mark, which the destage now respects. A repeated discard sets it on rows that were given up earlier, in case the state log has omitted the mark, or a later loss in the row has removed it.

**Failed attempt.** The first fix set the mark only beside an absent member, to save space in the state log. Another independent tester (a model) let the disk fail after the discard, with the same symptom.
A full state log now drops these marks before the `unreadable` marks, which keep other losses reversible.

A later loss in the row removes the mark. The repair that restores those blocks sets it again if no suspect block is left.

**Still open.** If the dead member is still a member then, its block is suspect, and the entries do not tell a discard from a conversion that met an unreadable block. Writes are held until the discard is repeated
(`HeldWriteTest.DiscardBesideADeadMemberOutlastsALaterLoss`, expected to fail).

**Cost.** One entry of the state log for each discarded row.

**Tests.** `*.DiscardReleasesARow*`. The order in which a full state log drops the two marks has no test.
