# An outage during the replay is reported as `recovering`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** If more than p disks failed between the scan of the journals and the load of the catalog, health stayed `RECOVERING` with the severity `info`, and no alert fired.

**Cause.** Before service, the status was `unavailable` only if a step of the recovery had reported a problem. The replay waits for its commits without one.

**Fix.** The status is also `unavailable` while more than p members are out of sync or have failed to connect. Members that are still connecting do not count.

**Cost.** None.

**Test.** `RecoveryStatusTest.OutageAtAnyMomentOfTheRecoveryIsReported`.
