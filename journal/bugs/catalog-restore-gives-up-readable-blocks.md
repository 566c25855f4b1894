# `catalog restore` zeroes volumes whose extent map is readable

**Found by** an independent test by a model.

**How it showed.** The read errors of the extent map's rows ended, and health still reported the damage for up to 16 s. The command then exited with 0, and zeroed every extent of that block. It did the same while an offline member had the block.

**Cause.** It acted on the term's first load, and read nothing.

**Fix (V9).** It first reads the blocks that the controller refuses to read, has the rows in doubt verified, and loads the catalog again. If that load has a volume, an owner or a header that the first one lacks, the command fails and the term ends.
It also fails while an unreachable member may decide a block.

**Cost.** A dead member has to be replaced before the command, as before a discard.

**Tests.** `CatalogDamageTest.RestorationGivesUpNothingThatIsReadableAgain`, `CatalogDamageTest.RestorationWaitsForAnUnreachableMember`.
