# An accepted loss undid a part of a finished rollback

**Found by** an independent test by a model.

**Symptom.** The controller was killed 40 ms after a rollback, and its last journal record was lost on four disks. After `recover --accept-data-loss` the volume had blocks from before the rollback, and the snapshot had expired.

**Cause.** The end was committed while only the journal had the last writes.

**Fix.** A rollback ends after its lane has destaged and trimmed them. It does not wait for a damaged row, whose writes stay in the journal like a tenant's.

**Cost.** One destage for each volume with changes.

**Test.** `RollbackTest.EndsOnlyAfterItsWritesHaveLeftTheJournal`.
