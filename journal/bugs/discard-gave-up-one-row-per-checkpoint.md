# The discard gave up one row for each checkpoint

**Found by** an independent tester (a model) of local drives, as a lead: `bad-block discard` of 23,000 blocks outlasted its script's timeout of 280 s.

**Symptom.** The command that ends a loss handled about 40 rows a second. After a loss of 1% of a 7.68 TB disk, it would have run for five days.

**Cause.** A window that gives up blocks waits for the checksum log and for a checkpoint before it writes. The pacer took that wait for queueing on the disks, and kept one row in flight.

**Fix.** The pacer subtracts the wait from the window's duration, and samples windows that only discard. The two changes were measured only together.

**Result.** The tester's case with 495 rows took 1 s instead of 13 s. The simulated discard of 2,048 rows takes 9 checkpoint intervals instead of 387.

**Cost.** Windows over damaged rows are now as large as others, and hold their fence across a checkpoint. The tenants' latency still limits them.

**Test.** `DiscardRateTest.*`, which failed before the fix.
