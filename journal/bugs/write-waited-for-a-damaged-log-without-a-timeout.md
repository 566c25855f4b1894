# A write waited for a damaged undo log without a timeout

**Found by** seed 6247, in a random run during the work on snapshots.

**Symptom.** After a takeover during long media errors, writes got their replies after 0.6 s, of the 0.5 s that the simulator allows. The data was intact.

**Cause.** They waited for the load of the newest log. Its reads were blocked by damaged rows, one extent after the other, but only an outage counted as a blockage of the waiting writes.

**Fix.** The load records its blockages, and its waiters inherit them. It also starts with one key block instead of eight, so damage to the rows of slots does not hold it up.

**Test.** `DamagedLogTakeoverTest`.
