# A set counted as fully redundant while repairs were pending

**Found by** an independent tester (a model) of the disk replacements.

**Symptom.** Three members had media errors in 400 rows during a rebuild. After a restart without the errors, the set was `healthy`, had no bad block and tolerated 2 failures.
Two disk losses then made 698 blocks unreadable, with the pacer limited to 1 MB/s.

**Cause.** The rebuild leaves undecodable rows to the repair, so that the member returns to sync. A verification removes their lost marks before the paced repair writes them, and the status ignored repairable marks.

**Fix.** Each member reports `repairable_bytes`, and `tolerated_failure_count` does not rely on a member that has any.

**Cost.** The count is a lower bound: members with damage in different rows each lower it until their repair. Each such change can emit an event and run the health hook.

**Test.** `PendingRepairTest.SetSurvivesTheFailuresThatItReportsAsTolerated`.

**Open.** The state is `healthy` meanwhile, so `rebuild wait` succeeds, and `ecvol check` after a stop reports the rows as corrupt. A standby's count ignores the repairs.
A wait for all repairable marks would not end while a row is undecodable, and the status does not tell those rows from the others. No fix was attempted.
`PendingRepairTest.SetIsNotHealthyBeforeTheRepair` is the expected failure.
