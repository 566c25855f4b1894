# A slow member that catches up stalls writes for 2.7 s

**Found by** `ProgressTest.SlowDiskInSyncDoesNotDelayATakeover`, after another change had redrawn its run.

**How it showed.** In a 3+2 set with one dead disk, a member that answers in 300 ms returned from an eviction. Writes then waited 2.73 s.

**Cause.** A window of its catch-up held the destage's rows for 1.2 s, which filled the journal. The next home write took 1.5 s, until the eviction. The early eviction compares the bytes that the other disks write meanwhile, and they were idle.

**Fix (S7).** While the journal is half full, a member that is out of sync is left out after a lag of 0.5 s, by the same comparison of waits as after 1.5 s.

**Cost.** Such a member's catch-up pauses sooner under a heavy load.

**Test.** That one.
