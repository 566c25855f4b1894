# A spare replaced a disk that worked again

**Found by** a model, in a search for the cause of seed 96400881, in which a spare replaced a disk that had been full. That run's commit is unknown, and it passes on b8e24b6c, so it may have had another cause.

**How it showed.** A disk was full for 0.27 s, and a spare replaced it at the `spare_timeout` of 0.3 s.

**Cause.** After several short sessions the controller waits for 1.1 × `absence_timeout` before the next attempt. That wait counts as absence, so the timeout passed without an attempt.

**Fix (S2).** The backoff ends a quarter of `lease_duration` before the timeout, for one last attempt.

**Test.** `SpareUseTest.DiskThatRecoversShortlyBeforeTheSpareTimeoutStays` failed without the fix.
