# Overwrites of bad blocks were refused although few writes were held

**Found by** about 1 in 500 simulated runs, once their check no longer excused every refused overwrite. No release had it.

**Symptom.** While a client overwrote bad blocks one by one, a write failed with `UNAVAILABLE`.

**Cause.** `Lane::try_admit_undestageable_writes` reserves a part of the budget for a block until the cache counts it as undestageable. If a later write made the row destageable first, the
reservation stayed for `io_timeout`.

**Fix.** A reservation also ends when its block has entered and left the cache. Each commit looks up the reserved blocks, of which a set without damaged rows has none.

**Test.** `LongTimeoutTest.DestagedOverwritesOfBadBlocksLeaveTheBudget` fails without the fix.
