# Blocks of a set of version 2 stayed bad after a media error in its checksum table

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Rows of the table were unreadable during the rebuild of p members of an unconverted set. After the error had ended, 5,124 blocks stayed bad until `bad-block discard`.

**Cause.** The rebuild gave the rows lost marks, because they had neither entries nor a spare block. A CRC removes no such mark from a valid block, because the mark may record a contradiction (K9).

**Fix (K7).** While its CRCs may return, a row without a spare block waits without lost marks. Its reads fail meanwhile, as before the rebuild.

**Cost.** The conversion waits for such a row.

**Test.** `TableMediaErrorTest.UnconvertedRowsAreRebuiltWhenTheirCrcsReturn`.
