# A window believed unchecked blocks, or lost intact ones for good

**Found by** an independent tester (a model) of the recovery procedures, the simulator's fresh seeds, and a review of the code.

**Symptom.** Two flipped bits in the checksum log, beside two absent disks, lost intact blocks of volumes permanently. With one flipped bit, a rebuild believed exactly k blocks without entries and
gave them new ones, so a corrupt block would have verified for ever.

**Cause.** Whether such a row was believed depended on a guess, the distrust of its members. A refusal became a lost mark that nothing could remove. A stale parity also counted as a spare block that refuted the returned data.

**Fix.** Without entries, a window needs more than k agreeing blocks. Otherwise the blocks are listed as bad, the row is marked as intact, and every stored block is kept. They return with a spare block or
with their entries. `bad-block discard` believes them, except those that rest on a distrusted member. Outdated entries no longer confirm a block, because a stale one matches them.

**Cost.** If checksums are lost beside p lost members, the affected rows are unreadable until the operator acts. After the loss of a log row, that is every row.

**Tests.** `LogDamageTest.DistrustMakesNoLossFinal`, `FullLogRowTest.CorruptLogBlockBesideTwoDeadDisksLosesNoData` and `DistrustTest.*`.
