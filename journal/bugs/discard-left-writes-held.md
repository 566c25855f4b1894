# Writes to discarded rows stayed held while a member was dead

**Found by** an independent tester (a model) of the core.

**Symptom.** Three members of a 4+2 set had media errors in the same rows, and one of them died. `bad-block discard` succeeded, but writes to those rows stayed in the journal, and failed once they filled their budget. Health kept advising the discard.

**Cause.** The destage leaves a row with lost blocks alone while any member has a repair mark there, because those bytes may restore a block. It reads marks, not the checksum entries that record a discard, and the dead member kept its mark.

**Fix.** Every discard sets `discarded` marks, which the destage now respects. A repeated discard sets them on rows that were given up earlier, in case the state log has omitted them.

**Failed attempt.** The first fix set the mark only beside an absent member, to save space in the state log. Another independent tester (a model) let the disk fail after the discard, with the same symptom.
A full state log now drops these marks before the `unreadable` marks, which keep other losses reversible.

**Second fix.** The mark first stood for the whole row, so a later loss removed it. A repair that set it again failed beside the dead member, whose block stayed suspect. Each block now has its own mark.

That alone left the writes held: the row's parities had been unreadable too, and nothing made them valid again while the dead member's placeholder was missing. If a discarded row has fewer than k valid blocks,
a window now takes the codeword of those and the returned ones, provided that it has the value of every known block, and makes the returned ones valid.

**Cost.** One entry of the state log for each discarded block.

**Tests.** `*.DiscardReleasesARow*`, `HeldWriteTest.Discard*Outlasts*`, which fail without the second fix, and `SnapshotBuilderTest.OverflowDrops*`.
