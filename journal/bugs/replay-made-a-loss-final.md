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

## One crash just after the restoration

**Finder.** An independent tester (a model) of the late fixes, with real processes: 4+2, default settings, no upgrade and no second crash. It is a race, which showed in 8 of 13 runs on three builds. The tester found it to be no regression.

**Symptom.** Three data blocks of each row have media errors, and a write to the fourth is held. The errors end, a read restores the blocks, and the write is destaged. The controller is killed before the next checkpoint, and `recover` gives up
the unreadable checksum log. All 64 data blocks were right on the disks, but a scrub returned none of the bad ones, and `discard --distrusted believe` gave up 42 to 48. No answer was wrong.

**Cause.** `Window::apply_deferred_marks` removes the lost marks in memory and only requests a checkpoint, so the held write's intent can become durable first. `Lane::recover` assumes that an intent newer than the state log may have placeholders,
and calls `remove_restorable_marks`, while the stored lost marks stay. Without entries, nothing restores the blocks.

**Not fixed.** The find came too late to verify a change of the core, so no fix was tried beyond this experiment with the candidate, a checkpoint between the restoration and the destage.
A window that had restored a block awaited `commit_checkpoint` directly after its calls of `apply_deferred_marks`. The expected failure then had no bad block, and the other 15 tests of `replayed_bad_row_test.cc` kept their results.
The change is not in the code. Neither the tester's script, other tests nor simulator seeds ran with it, its cost was not measured, and a checkpoint that times out would still leave the race open.

**Test.** `RestoredRowTest.BlocksStayReadableAfterACrashBeforeTheNextCheckpoint` is the expected failure: three blocks stay bad. `*AfterACrashThatFollowsACheckpoint` crashes 100 ms later, and passes.

## Closed by [poison blocks](../poison.md)

A lost block is provable by parity unless it is `unproven`, and no replay of this release changes that. Both expected failures are regular tests. A bad block in a row that an earlier release was writing at its crash still needs its entry, which is a [limit](../../docs/promises.md#limits).
