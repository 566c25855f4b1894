# The slowest of similar disks is evicted

**Found** earlier by running a directed test with other seeds, of which 5 of 24 failed. The spare journal fragment changed the timing, and made its own seed fail too.

**How it showed.** Under a backlog, a working disk at half the speed of the others was left out, which lowers the redundancy.

**Cause.** A round of home writes that is shorter than the sample interval counts as no wait. The other disks therefore seemed more than four times as fast.

**Fix.** A member is also compared by its time for each byte, as the rule for a half-full journal already does.

**Cost.** A disk that is less than four times as slow for each byte now stays in the set, and slows the destage. That is unmeasured.

**Test.** `SeededEvictionTest.BacklogAtTheSlowestOfSimilarDisksEvictsNoMember`, with the former seed and eleven more.
