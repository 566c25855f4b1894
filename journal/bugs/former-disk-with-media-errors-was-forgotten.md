# A replaced disk with transient media errors was forgotten

**Found by** an independent tester (a model) of the clients' histories.

**Symptom.** A volume was written while p members were absent. Another member got media errors, disconnected and was replaced. When its disk returned intact, the set had forgotten it,
and 80 acknowledged blocks stayed bad.

**Cause.** Only valid blocks made a former disk required, or were read from it. A block with the mark of a media error is not valid, although it is current.

**Fix (M13).** `has_current_block` decides both, and includes such a block unless it has missed a write.

**Cost.** A former disk with permanent media errors stays recorded until the bad blocks of those rows are overwritten or discarded.

**Test.** `*FormerDiskTest.OriginalRestoresTheBlocksThatItCouldNotRead*`.
