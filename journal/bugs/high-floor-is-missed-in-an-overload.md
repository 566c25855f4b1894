# A high floor is not kept in an overload

**Found by** a model's [review of the tests](../review-of-loosened-tests.md#the-floor-in-an-overload).

**Symptom.** Beside 512 writers on disks of 2 MB/s in the simulator, a rebuild with a floor of half a disk's rate reaches 0.35 to 0.37 of that rate. Without a floor it reaches 0.31 to 0.33. That breaks R5.

**Cause.** Not traced. The limit of the windows in flight (R4) does not depend on the floor, and may be the reason.

**Open.** No fix has been tried.

**Expected failures.** `OverloadTest.FloorAboveTheShareHolds`.
