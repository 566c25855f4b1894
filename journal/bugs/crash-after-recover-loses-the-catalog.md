# A crash just after `recover --accept-data-loss` loses the catalog

**Found by** an independent tester (a model) of the clients' histories.

**Symptom.** The operator gave up records of the catalog, and the controller crashed 0.05 to 0.2 s later. The next one reported a damaged catalog, and volumes that those records never touched were lost.

**Cause.** Catalog blocks at home can then be newer than their entries, so the recovery uncovers their rows. The checkpoint that cut the journals did not say so yet; only a later write of the checksum log did.

**Fix (J16).** That checkpoint carries the uncovered rows. It costs nothing.

**Test.** `AcceptedJournalLossTest.CrashAfterTheCutOfTheCatalogJournalLeavesTheCatalogIntact`.
