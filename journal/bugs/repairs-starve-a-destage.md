# Repairs starved the destage of their rows

**Found by** the simulator's seeds 97205297 and 97209562 on cd0e5467, traced by a model.

**How it showed.** During media errors beyond p, the journal filled, and writes to intact rows waited until the errors ended.

**Cause.** Reads kept marking the same rows for repair. Each repair holds its fence until a checkpoint, which also starts the next repair. The destage skips a fenced row and tries again after 10 ms,
so it never found the row free. The row was not undestageable either, so it was not rejournaled, and the waiting writes did not count as blocked.

**Fix (R2).** `RowLocks` remembers the rows that a repair has refused to a destage, and keeps further repairs off them until the destage has taken them.
That turn ends after 25 ms, because the destage may need journal space that only a catch-up frees. A rebuild passes each row once, so its fences record nothing.

**Test.** In `PersistentMediaErrorTest.RepeatedRepairsOfARowDoNotStarveItsDestage`, the destage took over 1 s without the fix, and takes less than 50 ms with it.
