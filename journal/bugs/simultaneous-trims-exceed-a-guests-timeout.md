# Trims of hundreds of guests at once took over 30 s each

**Found** by an independent test by a model, on cd0e5467.

**How it showed.** A 10+2 set served 40,000 requests/s. Then 300 further volumes each got one trim of 128 MiB, and every trim took 37 to 56 s.

**Cause.** The part of a trim outside whole extents passes through the journal as zeros, which have a quarter of the dirty budget: 96 MiB.
That is below the third at which the destage becomes urgent. So each round of that budget waited for `destage_delay`, and all trims of a set together got about 1 GB/s, with idle disks and threads.
The first analysis blamed the amount of work.

**Fix.** Once zeros use half of their budget, a zero write makes its lane's dirty rows due. That ends while a quarter of `max_journal_bytes` is unsettled, so zeros cannot fill the queues of slow disks.
[The measurements and the other options](../trim.md#the-rate-of-all-trims).

**Test.** `TrimRateTest.DestageDelayDoesNotLimitTheRate`.
