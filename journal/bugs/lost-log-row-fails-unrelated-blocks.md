# A lost row of the checksum log fails unrelated blocks

**Found by** an independent tester (a model) of the recovery procedures. This is what remains of `windows-believed-unchecked-blocks.md`.

**How it shows.** A volume of a 4+2 set was filled while two members were absent. After two flipped bits in the checksum log, all its 8,192 blocks read as errors, also when every disk had returned.
After a scrub and a replacement of the faulty disk, `bad-block discard` restored all of them. Before the scrub, it [gave up 4,112](discard-gave-up-intact-blocks.md), which is fixed.

**Cause.** The log does not record which entries a row has changed, so a lost row makes all of them unknown. Nothing can check a row of exactly k blocks without entries, so it is refused until the operator consents.

**Why it stays open.** The remaining entries cannot confirm a block: if its newest entry was in the lost row, a stale block matches the one before.
Entries from newer rows are current, but the table tracks its coverage by ranges of rows and not by entry, and they would not help if the newest row is lost.
A fix needs a second record of each log row's ranges, which is a change of the format. It was not attempted.

**Test.** `LogDamageTest.LostRowFailsNoBlockThatItDoesNotDescribe` is the expected failure.
