# A slow disk's catch-up slows another member's rebuild to its own rate

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** Of two absent members of a 4+2 set, one returned and took 200 ms for each write. The other one's rebuild onto a fast drive then took 15 to 26 s instead of 0.7 s.

**Cause.** `schedule_repair` defers neither job to the other. They take equal turns under one limit of bytes in flight, so each window of the rebuild waits for a slow one.

**Open.** No fix has been tried. In the test's set, the rebuild takes 18 to 46 ms beside a fast catch-up and about 240 ms beside the slow one, over six seeds.

**Expected failures.** `DegradedSetTest.SlowCatchUpDoesNotDelayARebuild`.
