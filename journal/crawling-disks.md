# A hung or crawling disk

All numbers are from the simulator, on a 4+2 set with the default timeouts (`tests/simulator/slow_disk_test.cc` and `pacer_test.cc`).

## Reads

Hedges had a budget of 128 blocks for each thread, from which a silent member was exempt. A member whose queue held other threads' requests
looked silent, so a burst of 3,000 reads read up to 11,334 blocks. The budget was also held until the slow disk answered, so it could send reads to a crawling disk.

| Change | Result |
|---|---|
| A member is late only at four times the present latency of the k-th fastest. The budget is deleted. | The burst reads 3,000 blocks with each of 12 seeds. |
| Reads use the estimate that reports a slow disk, and each thread probes that disk four times in a second. | Beside a disk at 1 MB/s, 1.5 s had about 75 hedges and a longest read of over 9 ms. It now has none, and stays below 4 ms. |

The estimate takes up to two seconds to rise, so each thread's short penalty for a late answer remains. The eviction does not use the estimate, which
has only foreground requests and misses a disk that is slow for home writes.

## Writes

A hung disk stalled writes for 0.5 to 0.8 s, and one at 1 MB/s for 0.9 to 1.2 s, because it held the tails until the journal was full. Both now cost
less than 20 ms. The member is evicted after a lag of 0.2 s while the journal is half full. The cost is a catch-up after such a pause under a heavy load.

| Test for the disk being the cause | Result |
|---|---|
| k others have written four times its answered and outstanding bytes | It missed the crawling disk, whose one outstanding round had grown to 311 blocks. |
| It needs four times as long for each byte as k others | It found both, but also evicted a disk whose checkpoints were slow, and two disks that stalled together. |
| The same over the last 0.1 s, if the others have written twice as much and none of them lags | Chosen. Two disks that hang together still wait for `absence_timeout`. |

The sampled disk wait missed one interval of each round, which understated the wait of disks with short rounds. Counting that interval lowered the
evictions of a disk at half speed from 5 of 12 seeds to 1.

## On real processes

`slow_disk` on 4 GiB disks stalled writes for 226 ms, because the early eviction never applied. The simulator's threads had always reported that they were idle.

| Cause | Change |
|---|---|
| A destage thread is about 75% busy under the main load, and that time was subtracted from the disk's wait | An interval counts whole if the thread was idle for a sixteenth of it, because it has then read every answer |
| A round of 349 blocks counted as nearly complete within the last 100 ms, for 1.4 s (seen in the simulator) | The rate is also bounded over the duration of that round. Three quarters of the lag were tried first, and evicted a disk that had just recovered. |

The longest request of `slow_disk` is now 23 to 31 ms in four runs. Those requests fall in stalls that also occur before the fault, often 0.5 s apart.
In one such run a CPU took no profiling sample for 10 to 20 ms once a second, so the host may cause them.

A reader's first wait began a few microseconds before its request, which was therefore not yet late when the wait ended. The simulator's clock does not advance between the two.
With the wait counted from the submission, the longest request fell from 23 to 11 ms in `disk_outage_reads`, and from 16 to 10 ms in `slow_disk_reads`.
