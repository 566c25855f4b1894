# A crash just after `recover --accept-data-loss` loses the catalog

**Found by** an independent tester (a model) of the clients' histories.

**Symptom.** The operator gave up records of the catalog, and the controller crashed 0.05 to 0.2 s later. The next one reported a damaged catalog, and volumes that those records never touched were lost.

**Cause.** Catalog blocks at home can then be newer than their entries, so the recovery uncovers their rows. The checkpoint that cut the journals did not say so yet; only a later write of the checksum log did.

**Fix (J16).** That checkpoint carries the uncovered rows. The tester's script still failed after that, even without the crash: the rows were uncovered only if an intent was
missing too, and the loss of an unproved intent is invisible. Any lost data record of the catalog now uncovers them.

**Cost.** After such a loss, the catalog is verified by its copies and parities until its entries are recomputed.

**Tests.** `LostCatalogRecordTest.UnprovedIntent*` and `AcceptedJournalLossTest.CrashAfterTheCutOfTheCatalogJournalLeavesTheCatalogIntact`.
