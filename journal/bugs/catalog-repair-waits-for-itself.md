# The catalog's repair waited for a row that needed its next pass

**Found by** the simulator's seed 63001154 at 79bfeab, run by a model.

**Symptom.** A healthy set kept four blocks in its backlog and freed no extent for the remaining minute of the run.

**Cause.** The repair rewrites the catalog's lost rows from memory, and then waited until they had left the journal. One of them was lost again in that time, and a change of
one block made it undestageable. Only the repair's next pass could have ended that. The row had k valid blocks, so the rewriting of undecodable rows (V10) ignored it. Freeing waits for the catalog's destage.

**Fix.** The repair waits for the tail, and not for undestageable rows.

**Cost.** A row that stays lost is rewritten in every pass.

**Test.** `CatalogRepairTest.RowThatIsLostAgainDuringItsRepairIsRepairedAgain`, which keeps its backlog without the fix.
