# The status reported an uncommitted cursor during a switch

**Found by** the simulator's seed 97205104 on cd0e5467, traced by a model.

**How it showed.** After a crash, a copy's `checkpoint_bytes` fell by one window. The data and the parity were right at the end of the run, and the rollback of a disk in it played no part.

**Cause.** The status showed a copy as checkpointed in full as soon as its switch began. The checkpoint with the last window's cursor commits only afterwards.

**Fix (P5).** The status takes that figure from the committed checkpoint during a switch too.

**Test.** `CheckpointStatusTest.CrashDuringASwitchKeepsTheReportedCheckpoint` failed without the fix.
