# A set counted as fully redundant while repairs were pending

**Found by** an independent tester (a model) of the disk replacements.

**Symptom.** Three members had media errors in 400 rows during a rebuild. After a restart without the errors, the set was `healthy`, had no bad block and tolerated 2 failures.
Two disk losses then made 698 blocks unreadable, with the pacer limited to 1 MB/s.

**Cause.** The rebuild leaves undecodable rows to the repair, so that the member returns to sync. A verification removes their lost marks before the paced repair writes them, and the status ignored repairable marks.

**Fix.** Each member reports `repairable_bytes`, and `tolerated_failure_count` does not rely on a member that has any. A set whose members are all in sync is `rebuilding`
while one has more repair marks than rows that its last repair found undecodable, so `rebuild wait` and the health code wait for the repair too.

**Rejected.** A wait for all repair marks would not end while a row is undecodable. The set of waiting rows is emptied at each retry, so its size would make the state flap.

**Cost.** The count is a lower bound: members with damage in different rows each lower it until their repair. Each change of the count or the state can emit an event and run the health hook.

**Tests.** `PendingRepairTest.*`, `UnreadableBlockTest.RetriesOfUndecodableRowsKeepTheState`, `HealthTest.PendingRepairIsAWarning` and `RebuildWaitTest.WaitsForPendingRepairs`.

**A standby** still ignored the repairs, because the marks are in the state log, and it reads only superblocks. It now reports the lower bound 0 while the checkpoint says that the log has any damage mark.
`CheckpointStatusTest.Standby*` failed before.
