# One large write stalls a small degraded set

**Found by** an independent tester (a model) of resource limits.

**How it showed.** On 3+2 disks of 100 MiB with two dead members, a write of 32 MiB delayed another volume's next write by 13 to 15 s.

**Cause.** With k members, the request takes all of the smallest journal above the intents' floor, and frees it only with its last row. One intent fitted between two trims,
which took two checkpoint intervals. The segment size limited its batch to seven rows, as if each had its parity in the intent.

**Fix.** A full row has no payload in its intent. So while the journal refuses tenants, a batch of full rows is limited only by `destage_batch_row_count`.
A larger minimum for the journal would not help existing sets, and urgent checkpoints would not help slow disks. Neither was built.

**Cost.** None is known. The other volume still waits until the request is destaged.

**Test.** `StarvationTest.LargestWriteToTheSmallestDegradedJournalStallsNoOtherVolume`. The write took 11 s before the fix.
