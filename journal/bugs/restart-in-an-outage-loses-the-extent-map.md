# A restart in an outage loses the extent map

**Found by** an independent tester (a model) of the recovery procedures.

**How it showed.** The catalog changed while p members were absent. Another member died, the p returned, and the controller was restarted. `disk replace --accept-data-loss` then lost a whole volume whose rows were intact.

**Cause.** Both copies of a block of the map had more than p losses. The block was only in the controller's memory, and was written again only after the replacement.

**Fix (V10).** Twice in each absence timeout, the controller writes every used row of the catalog again that the connected members cannot decode. The journal then holds it until the members can.

**What remains.** If the controller also ends before k members are connected again, the block is on no disk. That is a loss beyond p in a row that was written without redundancy.
Other locations for the second copy would make it rarer but not impossible, because the dead member can hold one copy and an absent member the other.
The block's previous version is no substitute: it may give a volume an extent that another has by now.

**Cost.** None without such a row. The same faults also lose a row of the checksum log (`lost-log-row-fails-unrelated-blocks.md`).
With p = 1, the volume was therefore readable only after `recover --accept-data-loss` and `bad-block discard` as well. On 10+2 the replacement sufficed. Since log rows with few records are replicated, it did in one run on 3+1 too.

**Test.** `CatalogEvidenceTest.ChangeThatOneMemberHoldsSurvivesItsLossAndARestart`.
