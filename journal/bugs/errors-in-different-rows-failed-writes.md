# Repairable media errors in different rows failed writes of a healthy set

**Found by** an independent tester (a model) of the lanes. No release had it.

**Symptom.** Under an overload, three members each had one unreadable block, in three rows. The reads succeeded, but 15 of 16 writes to another volume failed with `EIO`.

**Cause.** The [fix for late replies](late-replies-during-long-media-errors.md) counted the members that had recently failed any read. With more than p of them, every waiting write counted as blocked.

**Fix.** A reader counts the failures of each row, and reports only a row with more than p. A merged read that fails counts for each of its rows until they are read singly, so errors in
adjacent rows can still count together. It costs one mask for each row of a read.

**Test.** `UnreadableRowLoadTest.SlowMediaErrorsInDifferentRowsFailNoWriteOfAnOverload` fails without the fix. Its first versions passed, because a decoding had answered each read before its error arrived.
