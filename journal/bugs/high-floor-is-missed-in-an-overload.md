# A high floor is not kept in an overload (partly open)

**Found by** a model's [review of the tests](../review-of-loosened-tests.md#the-floor-in-an-overload).

**Symptom.** Beside 512 writers on disks of 2 MB/s in the simulator, a rebuild with a floor of half a disk's rate reached 0.35 to 0.37 of that rate. Without a floor it reached 0.31 to 0.33. That breaks R5.

**Cause.** A trace showed three. Each row includes the earlier ones.

| Cause | Change | Rate with a floor of 0.5 |
|---|---|---|
| The windows' own part of a queue was limited to 75 ms, and the tenants' part was over 100 ms. | A guaranteed rate may take up to three quarters of the queues, while a checkpoint's commit takes at most two thirds of the lease. | 0.41 to above 0.45 (3 seeds, 8 s, with earlier values of these bounds) |
| One measurement of the baselines took a second, with one row in flight. | None is made while overdue requests or a lasting backlog decide. | 0.44 to 0.51 (12 seeds, 20 s) |
| Windows that ended 125 ms before an earlier one were abandoned and repeated, although each took 250 ms. | They first wait for their own duration too. | 0.48 to 0.51 (the same) |

Limiting each of a window's two queues to 75 ms, in place of their sum, gave 0.38 to 0.43, and broke the test of R4 on an idle set. Smaller windows gained nothing.

**Open.** A checkpoint waits in the same queues, so the lease bounds them (R4). If the tenants' own part is about 200 ms, or the floor is above half of a disk's rate, the rebuild can still miss its guarantee.
With 64 writers and 6 ms for each write it fell to 0.21 of its idle rate for two seconds. The remedy is to limit the tenants' requests on the disks while the rebuild is below its guarantee. That has not been tried.

The benchmark's `saturated` scenario on the stand-in disks also misses the quarter on Zen 3: 0.20 of the idle rate in one run, where local drives kept 0.43. An independent test saw 0.2 to 0.4 beside saturating reads of 256 KiB.
Neither is traced, or has a test of its own.

**Tests.** `OverloadTest.FloorAboveTheShareHolds`. `OverloadTest.FloorNearTheDisksRateHolds` is an expected failure.
