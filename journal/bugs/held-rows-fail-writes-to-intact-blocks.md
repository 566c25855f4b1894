# Writes to intact blocks fail while hundreds of written rows have damage beyond p

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** In a 10+2 set, 480 rows had three losses for some seconds. Writes to their intact blocks got EIO from about the 256th row on. They had succeeded on 4.0.0, which then lost other blocks of those rows.

**Cause.** A write to such a row stays in the journal (A12). A lane moves its held blocks forward in one record, which has at most 256 runs, so further ones hold the journal's space. In the simulator's small journal, the 40th write fails.

**Open.** No fix has been tried. Several records would raise the limit to the journal's size, but not remove it.

**Expected failures.** `DegradedSetTest.WritesToIntactBlocksOfManyDamagedRowsSucceed`.
