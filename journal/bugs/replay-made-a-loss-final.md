# A replay made the loss of an intact block final

**Finder.** `ecvol-simulate`, run by a model (seed 60000507 at 3aed74f).

**Symptom.** A row of the checksum table had more than p losses while a member caught up, and the controller was restarted. The catalog's header then counted as lost for good, although no disk had a fault in its rows.
In a volume, `bad-block discard` gave such a block up instead of accepting it.

**Cause.** Without entries and a spare block, a window gave the block a lost mark, and recorded its row as intact. The row still had an untrimmed intent.
Every replay cleared the intact mark, because an intent may encode placeholders. Nothing could confirm the block after that.

**Fix (A7).** A window adds no first lost mark to a row that is in the overlay and has neither keyed entries nor a spare block. The row waits, and gets its marks after the intent is trimmed.

**Second fix.** An independent tester (a model) of the history showed the same loss if the row had entries when it was marked, and `recover` gave the checksum log up after the crash. Transient media errors then cost all
data blocks of each row with an untrimmed intent. A recovery now clears the mark only for an intent that committed after the loaded checkpoint was built. For an earlier intent, the state log already has every change of the mark
that preceded its destage. A rejournaled row changes no block, and clears nothing. The marks are cleared before the recovery's own checkpoint, so a second crash changes nothing. The tester's script passes, also with its late crash.

**Third fix.** After a crash of an earlier release or a lost record of the catalog, every intent still cleared the mark, because one flag of the checkpoint stands for both. The recovery now reads that flag before it sets it.
By its source, 3.0.0 also cleared the mark before it committed an intent with placeholders, so the rule of the second fix holds for its own intents. It does not hold for those that it replayed, whose marks it cleared only after its recovery's checkpoint.
With the flag, a recovery therefore clears the mark for a rejournaled row, and for all intents of a lane whose tail is less than one segment's block count (at most 1,024 records) beyond the start of its term.

**Still open.** Such a lane keeps the bug: in the first upgrade after a crash of 3.0.0, and in a second crash before the flag is cleared. For 3.0.0, the disks do not say whether the mark is right, and keeping a wrong one would let parity confirm a placeholder.
The second crash could be told apart by a further field of the checkpoint, which was not added.

**Rejected.** Keeping the intact mark in every replay: the intents of 3.0.0, and those after an uncommitted discard, can encode unverified bytes, which their parity would then confirm.

**Cost.** Such a block is listed as bad one repair pass later.

**Test.** `TableMediaErrorTest.ReplayMakesNoLossFinal`, which failed without the first fix, and `ReplayedBadRowTest.ParityRestoresTheBlocks`, which fails without the second.
`ReplayedBadRowTest.ParityRestoresTheBlocksAfterALostCatalogRecord` and `*AfterACrashOfAnEarlierRelease` fail without the third. `*AfterAShortTermOfAnEarlierRelease` is the expected failure.
The last two set the flag in a checkpoint of this release. The exception for a rejournaled row has no test.
