# One sector in an unused catalog block stops a set with p dead members

**Found by** two independent testers (models), of the volumes and of disk damage.

**How it showed.** With p members dead and one unreadable sector in one copy of a block that was never written, the set stayed unavailable. A flipped bit in its place gave `CATALOG_DAMAGED`, which outlasted the members' return.

**Cause.** A block of zeros has no block header, so it needed both copies. A damaged catalog was loaded again only when its marks became fewer, and an absent member or an unmarked wrong block changes no mark.

**Fix (V4, V9).** An entry of 0 proves a block of zeros. A block that needs an absent member makes the catalog damaged, so the other volumes are served, unless more than p members are lost.
A damaged catalog is loaded again whenever a session, a cursor or a mark of its rows changes, and at least every 16 s. Those loads count no errors against a member.

**Cost.** A takeover waits up to two absence timeouts for the members that may decide a block.

**Tests.** `CatalogEvidenceTest.OneCopyOfAnUnusedBlock*` and `DamagedCatalogReturnsWithTheAbsentMembers`.
