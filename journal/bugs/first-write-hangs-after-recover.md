# First writes got no reply after `recover` of a catalog record

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With p dead members, the operator gave up a record of journal 0. All free space then stayed `freeing_bytes`, and a write to an unwritten range got no reply.

**Cause.** The catalog's rows lose their entries with that record. Without a spare block, a change of one of their blocks cannot be destaged, and no extent is zeroed before the catalog's destage (V2).

**Fix (V10).** While a member is lost, the catalog journals a whole row from memory if one of its blocks has stayed cached for half of `absence_timeout`. The destage of a whole row reads nothing.

**Cost.** In that state, each wait for the catalog's destage takes up to `absence_timeout`.

**Test.** `AcceptedJournalLossTest.ExtentsAreFreedAfterALostCatalogRecordBesideTwoDeadMembers`.
