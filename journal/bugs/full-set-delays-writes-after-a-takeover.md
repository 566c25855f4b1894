# In a nearly full set, first writes after a takeover wait for the undo logs

**Open. Found by** an independent test by a model.

**Symptom.** With 38 volumes of 10 GiB of changes each in one lane, on disks of 1 ms, the first writes after a takeover took 2.9 and 4.6 s in a full set, and 0.04 s with free space.

**Cause.** A write that precedes the scan of the newest log can save a block twice. `Catalog::start_surveys()` permits that only if the free space covers the newest logs of all volumes with a reservation. Otherwise their writes wait for the scan.

**Attempts.** None was built. A stored allowance for [duplicate keys](../snapshot-space.md#duplicate-keys) takes two commits of the catalog in each takeover. It helps a completely full set only if each snapshot reserves it, and only until duplicates have spent it.
A hidden log for the writes that precede the scan would let a compaction drop their duplicates, but that needs free space too. A faster scan only shortens the wait, which is 30 to 46 ns for each key of the lane.

**Test.** `SnapshotKnownBugTest.FirstWriteInAFullSetDoesNotWaitForTheLogScan` is an expected failure. It first passes with free space.
