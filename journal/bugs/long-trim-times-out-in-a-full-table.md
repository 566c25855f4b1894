# A long trim times out in a full volume table

**Found by** an independent tester (a model) of the core.

**Symptom.** With 1,291 volumes that filled the table, a pause of the controller for 4 s failed concurrent trims of 40 MiB with `ENOSPC`. That breaks P7 and S4.

**Cause.** Each table block [reserves space for one trim](long-trim-is-not-atomic.md), and the other volumes of the block wait for it. They gave up at a plain deadline.

**Fix.** Pauses postpone that deadline, as they do a command's. The tester's script then passes.

**What remains.** Slow disks or a queue of trims can still use up the 3.4 s. The trim then changes nothing.

**Rejected without a trial.** Waiting for as long as another trim holds the space. That trim can be undecided, or wait for a damaged row in another lane, so the waiting request would get no reply at all.

**Tests.** `LongTrimTest.PauseFailsNoTrimInAFullVolumeTable` fails without the fix. `SlowDisksFailNoTrimInAFullVolumeTable` is the expected failure.
