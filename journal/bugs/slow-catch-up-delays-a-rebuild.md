# A slow disk's catch-up slowed another member's rebuild to its own rate

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** Of two absent members of a 4+2 set, one returned and took 200 ms for each write. The other one's rebuild onto a fast drive then took 15 to 26 s instead of 0.7 s.
A former disk with many dirty rows also delayed its replacement: redundancy returned after 3.0 s of simulated time, against 1.3 s with 4.0.0.

**Cause.** All jobs took equal turns under one limit of bytes in flight. A window held its part of that limit while it waited for the slow disk, and its duration lowered the limit.
The order of the jobs compared their remaining rows, although a catch-up that goes first still gets only a third of the bytes.

**Fix.** A target whose writes take four times as long as its windows' reads and as another job's writes gets a limit of its own, and its windows are no samples for the shared one (`slow_targets.cc`).
That also covers a slow replacement beside a fast catch-up. A dirty row counts three times in the order.

Deferring the slow catch-up was rejected: at the real size it is the shorter job, so it would not be deferred, and a deferred one gets a 32nd of the bytes although it competes for nothing.

**Cost.** The search for the limit starts again whenever a target becomes slow or stops being so. The writes of zeros of a slow target are no samples, so they alone do not make it slow.

**Tests.** `SlowTargetTest.*`, `FormerDiskRateTest.*`, `RepairScheduleTest.CatchUpIsDeferredOnlyForAShorterRebuildAndDefersNone`.
