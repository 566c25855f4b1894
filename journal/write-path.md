# The foreground loop and the size of records

## Problem

During a rebuild on local drives, a foreground thread's own loop made 70% of the write tail. It slept on the journal's mutex, scanned every fence for each destage batch,
and submitted a record only after the replies. A record held about four writes, so the drives got 6.2 bytes for each tenant byte, against a target of 5.

## Method

`ecvol-bench run --scenarios rebuild --distributions uniform --disk-size 2GiB --healthy 1s --skip-read-back`, with one rebuild in a run. The variants took turns in one running controller,
through switches that were never merged. Every variant has the fence index, so its gain was not measured. Bytes, packets and healthy latencies are medians of three runs.

**No series was quiet.** The host took 1.6 CPUs of the first and 0.35 of the second, so the bytes and packets compare, and the tails and rates hardly do.

## Local drives

32 Emerald Rapids vCPUs. Each of the last three rows changes one thing in the fourth.

| Variant | Bytes per tenant byte | Healthy write p50; p99, ms | Rebuild, GB/s | Its write p99, ms |
|---|---|---|---|---|
| Before | 6.20 | 0.36; 1.4 | 1.14, 0.40, 0.76 | 1.1, 6.4, 3.6 |
| Spinning mutexes, and requests before replies | 6.36 | 0.35; 1.6 | 0.91, 0.84, 0.46 | 2.4, 3.2, 3.7 |
| And filled records, at most 4 wide | 5.48 | 0.39; 1.2 | 1.01, 0.74, 0.90 | 1.8, 3.7, 2.9 |
| And any width | **4.88** | 0.45; 1.7 | 0.71, 0.75, 0.33 | 4.0, 3.4, 6.2 |
| `group_commit_delay` of 400 µs for 300 | 4.79 | 0.51; 1.8 | 0.82, 0.69, 0.36 | 4.5, 8.3, 5.0 |
| Destage batches of 48 rows for 96, six in flight | 4.94 | 0.43; 1.8 | 0.52, 1.15, 0.48 | 5.2, 2.6, 5.5 |
| Home write rounds of 16 blocks for 32 | 4.88 | 0.43; 1.8 | 0.73, 0.96, 0.55 | 3.7, 2.6, 4.7 |

Up to seven blocks fit the header blocks of a record that is one wider, so seven writes take 11 blocks. Such a record waits for the slowest of 11 drives.
The twelve rebuilds with any width had a median p99 of 4.6 ms, and the nine others of 3.2. So the product uses **any width while all members are in sync, and at most 4 otherwise**:
wear accumulates over years, and a rebuild takes an hour. That combination was not measured as a whole. The batches, the rounds and the delay are unchanged.

## Stand-in disks

32 AMD EPYC vCPUs. Each of the last four rows changes the third.

| Variant | Bytes per tenant byte | Packets/s, thousands | Healthy write p50, ms | Rebuild, GB/s | Its write p99, ms |
|---|---|---|---|---|---|
| Before | 7.15 | 959 | 0.77 | 0.65, 0.71, 0.75 | 7.3, 4.5, 3.3 |
| Spinning mutexes, and requests before replies | 7.43 | 1,000 | 0.67 | 0.82, 0.83, 0.74 | 6.4, 3.4, 3.9 |
| **And filled records** | 7.03 | 944 | 0.70 | 0.82, 0.80, 0.77 | 4.3, 3.9, 4.1 |
| A delay of 450 µs | 6.44 | 905 | 0.69 | 0.72, 0.88, 0.79 | 4.1, 3.9, 6.3 |
| Small records up to 2 wide | 6.12 | 976 | 0.77 | 0.76, 0.76, 0.78 | 4.1, 5.2, 4.3 |
| Up to 4 wide | 5.40 | 1,010 | 0.98 | 0.89, 0.79, 0.80 | 3.8, 4.1, 4.5 |
| Any width, and a delay of 400 µs | 4.77 | 1,059 | 1.03 | 0.73, 0.71, 0.66 | 4.9, 5.2, 6.0 |

Over TCP, 5 bytes cost 0.3 ms at the median and 12% more packets, so small records stay mirrored there and **that bed misses the target**. Its packets have hardly fallen:
400,000 a second are the tenants' own, and 100,000 are their reads from the disks (computed).

## When a lane waits

A fixed interval between records would cap a client at queue depth 1 to 3,300 writes/s, and one at depth 4 to 13,000. A threshold of the rate does not tell those from a loaded lane.
So `RecordFiller` also looks at each volume: after four consecutive writes that each arrived within 400 µs of a commit, its writes never wait for others.
A volume with 500 independent writes/s meets that for one write in a thousand (computed). A client whose round trip is longer does wait on a loaded lane, for less than `group_commit_delay`.
`RecordFillingTest.*` checks both cases in the simulator. The scenario `queue_depth_one` was not timed again.

## Distance from the limits

Three of the 4.9 bytes are the home writes. In a timer profile under the main load, the kernel has 45% of the foreground threads' samples on local drives and 59% on the stand-in, much of it polling.
No function of the project has over 1.3%. Of the destage's samples, about 30% are the 2 µs for each of a write's six commands, and 15% are copies, mostly the driver's. 7% were in `apply_read`,
half of them on the tenant's cold block. A prefetch of that block was written and not kept, because its gain is too small to measure.

## What failed

- Two series on local drives had a p99 of seconds in every variant. One ran before the home writers were spread over the destage threads. In the other, one foreign process shared the controller's CPUs.
- The first of those showed that each overdue write polled for an outage every 10 ms. After 3.4 s of overload, those timers had about 40% of the foreground threads' samples.
  Now only a volume's earliest overdue write polls (`OverdueWrites`). The overload was not repeated on real processes.
- The first version of the filler woke the queue at every arrival, which changed the schedule of unloaded lanes and with it the precondition of a directed test.
