# The ends of many trims fill the cache

**Found** by running `TrimOverloadTest`, which failed after unrelated changes of the schedule, with 16 seeds. A small write of another volume missed its bound in four, and once took longer than the I/O timeout.

**Cause.** A zero write of at most 32 blocks bypassed the zeroing queue and its budget. That included the blocks at the ends of a trim of whole extents. Those of many volumes took the whole
dirty budget, and the small write then competed with them for each freed block.

**Fix.** The ends of such a trim always wait in the zeroing queue. The test then passed 40 seeds.

**Cost.** A trim with short ends now waits behind other volumes' large zero writes. That is unmeasured.

**Test.** `TrimOverloadTest.*`, now with eight seeds.
