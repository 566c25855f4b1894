# `bad-block discard` can give up readable rows of an absent or flapping disk

**Found by** an independent test by a model, on 5057e4d6. Release 5.0.0 has the fault too.

**Symptom.** 24 rows of a 4+2 set had media errors on two disks, and errors that end the session on a third. That fault ended for 12 rows, and the command gave up all 12 and exited with 0. It kept them if there were only 6 rows, or if the reads hung instead. It also gave up all of 6 rows with ordinary media errors that had ended on a disk whose server was down, although the runbook says that it leaves such rows. That case has no test.

**Cause.** The retry of a block that is still bad ends the session. The disk is flapping by then, so it reconnects later than `retry_refused_reads` waits, and that function ignores the timeout. `list_refused_blocks` skips a slot without a session. The rows are then given up while the member is absent, because its marked blocks do not count as needing it.

**Cost of the retries.** 16 rows with hung reads on three disks take 110 s, against 0.2 s in 5.0.0. With two dead disks, the command delays another volume's requests by up to 2.5 s for 14 s, and then refuses.

**Open.** No fix has been tried.

**Expected failures.** `RefusedBlockTest.DiscardKeepsTheReadableRowsOfAFlappingDisk`.
