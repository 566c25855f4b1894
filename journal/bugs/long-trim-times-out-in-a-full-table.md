# A long trim times out in a full volume table

**Found by** an independent tester (a model) of the core.

**Symptom.** With 1,291 volumes that filled the table, a pause of the controller for 4 s failed concurrent trims of 40 MiB with `ENOSPC`. That breaks P7 and S4.

**Cause.** Each table block [reserves space for one trim](long-trim-is-not-atomic.md), and the other volumes of the block wait for it. They gave up at a plain deadline.

**Fix.** Pauses postpone that deadline, as they do a command's. The tester's script then passes.

**Second fix.** Slow disks could still use up the 3.4 s, so the trim now follows [the rule](../timeouts.md#one-rule). It is blocked only if every trim that holds space is undecided or has had a write fail.
It gets `ENOSPC` only if no trim holds any.

**Tests.** `LongTrimTest.PauseFailsNoTrimInAFullVolumeTable` fails without the fix. `SlowDisksFailNoTrimInAFullVolumeTable` failed before the second.
