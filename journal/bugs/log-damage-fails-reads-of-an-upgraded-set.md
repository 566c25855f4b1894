# Damage to the checksum log failed every read of a degraded set of version 1

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An upgraded set was still `computing`, and had p dead members. After one flipped bit in the log, or `recover` of a catalog record, every block read as an error, and the rebuild listed all of them as bad.

**Cause.** `was_damaged` was one flag for all uncovered rows. So rows that had never had entries needed a spare block, like those that had lost them.

**Fix (K7).** The checkpoint also counts the rows that have never had entries. Damage does not change their checks, and their computation still waits for every member.

**Cost.** The count shares an integer of format version 4 with `has_earlier_headers`.

**Test.** `LogDamageTest.RowsThatNeverHadEntriesNeedNoSpareBlockAfterTheLossOfALogRow`.
