# The controller refuses to read intact blocks for minutes, and a discard gives them up unread

**Found by** an independent test by a model.

**How it showed.** The reads of 11 rows ended the sessions of three disks for a while. After a tenant had overwritten ten of them, the last one still failed 61 s later, and `bad-block discard` destroyed it without a read.
In another run, health was `OK` after such a fault of one disk, and reads failed when two others died.

**Cause.** The n-th unreadable block of a disk got its retry after n × 16 s, and relied on the success of an earlier block to come sooner. The read that made a block unreadable had only lost its session, so nothing marked or repaired that block.

**Fix (S6).**

- If no block of a disk has failed or taken a turn for 16 s, the next one that is read gets the turn. The blocks keep their own turns, so one that is read often starves no other.
- A discard and `catalog restore` read each refused block of their rows first, one disk at a time.
- A change of the sessions has a window read the rows of refused blocks without a mark.

**Cost.** A discard ends one session for each block that still fails in this way, or waits for its hung read.

**Tests.** `*RefusedBlocksTest.*`, `RefusedBlockTest.IsRepairedAlthoughNoReadHasBeenRefused`.
