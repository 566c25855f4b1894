# A slow member that catches up stalls writes for 2.7 s

**Found by** `ProgressTest.SlowDiskInSyncDoesNotDelayATakeover`, after another change had redrawn its run.

**How it showed.** In a 3+2 set with one dead disk, a member that answers in 300 ms returned from an eviction. Writes then waited 2.73 s.

**Cause.** A window of its catch-up held the destage's rows for 1.2 s, which filled the journal. The next home write took 1.5 s, until the eviction. The early eviction compares the bytes that the other disks write meanwhile, and they were idle.

**Fix (S7).** While the journal is half full, a member that is out of sync is left out after a lag of 0.5 s, by the same comparison of waits as after 1.5 s.

**Cost.** Such a member's catch-up pauses sooner under a heavy load.

**Test.** That one.

**A regression of the first fix.** A new session inherits a lag of `absence_timeout`, which exceeds the shorter limit. So a healthy member with held writes was left out 10 ms after each return, for good.
Three of 9,000 random runs showed it (77100423 on b32d13c1; 111006636 and 111007334 on 7fa985fe). The shorter limit now applies only once the member has been connected for that long, and those three pass on their commits with that change. It has no directed test.
