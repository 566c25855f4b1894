# Trims of hundreds of guests at once took over 30 s each

**Found** by an independent test by a model, on cd0e5467.

**How it showed.** A 10+2 set served 40,000 requests/s. Then 300 further volumes each got one trim of 128 MiB, and every trim took 37 to 56 s.

**Cause.** The part of a trim outside whole extents passes through the journal as zeros, which have a quarter of the dirty budget: 96 MiB.
That is below the third at which the destage becomes urgent. So each round of that budget waited for `destage_delay`, and all trims of a set together got about 1 GB/s, with idle disks and threads.
The first analysis blamed the amount of work.

**Fix.** Once zeros use half of their budget, a zero write makes its lane's dirty rows due. That ends while a quarter of `max_journal_bytes` is unsettled, so zeros cannot fill the queues of slow disks.
[The measurements and the other options](../trim.md#the-rate-of-all-trims).

**Open.** A clone stores a marker of 4 KiB for each trimmed block of its template's range, and a snapshot needs a copy of each trimmed block with data. Such trims get the set's write rate at best.
On an overloaded machine, 30 clones took 8.3 s for 128 MiB each, so 300 would exceed the timeout. A range of markers needs another format, and was not tried.
300 volumes with a snapshot and almost no data took 10.5 s beside 1,000 requests/s. They took 69 and 82 s beside 40,000 requests/s to volumes with snapshots, on a machine without idle CPUs.

**Test.** `TrimRateTest.DestageDelayDoesNotLimitTheRate`.

**Expected failures.** `CloneTrimTest.TrimWritesFewerBlocksThanItCovers` counts the blocks that a clone's trim writes, because its duration depends on the rate of the disks. The snapshots' copies have no test.
