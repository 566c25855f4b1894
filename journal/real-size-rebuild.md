# The rebuild at the real size

## Problem

On 12 × 7.68 TB under the main load, 5169a23 rebuilt at 0.27 to 0.43 GB/s, and within 12 s the destage fell behind until writes took 0.8 s.
The same host rebuilt a 3 GiB disk at 1.37 GB/s. Every figure here is from one run of 12 to 52 s on a shared host with 0.01 to 0.4 cores of steal,
so only large differences mean anything. [The results](results-of-version-3.0.0.md) have the alternating runs.

## Where the rate went

| Test bed, 5169a23 or with step 1 below | GB/s |
|---|---|
| Plain files of 3 GiB | 1.37 |
| The same without a checksum cache | 0.93 |
| Compact stores of 32 GiB, whole table cached, no merge, first quarter of the rebuild | 0.62 to 0.79 |
| Compact stores of 7.68 TB, first 16 s | 0.27 to 0.43 |

So much of the gap was not the controller's. The compact store cleared and copied every byte of a rebuild's reads, where a plain file uses `sendfile`. And
the start of a rebuild has every row degraded, where a whole rebuild averages half of them. The rest is table reads: 240,000 a second, of which 44,000 are the merge's.

## The steps, in order

| # | Change | Result |
|---|---|---|
| 1 | The table comes first on the disks. A batch leaves its lane's thread only if that is 90% busy. | 0.34 to 0.47 GB/s, still with stalls of 0.7 s. The table takes 15 GB of each disk, so a run of 40 s never got past it. |
| 2 | The store sends zeros with `sendfile`. The merge works in place and yields between rows. The cache fills from prefaulted memory. A batch goes to the destage thread with the least sampled utilization. | The healthy write p99 fell from 2.3 to 1.6 ms, and to 1.1 to 1.3 without a cache. **The rebuild got worse**: 0.5 GB/s, 124,000 to 155,000 writes/s, p99 4 s, with a fifth of the CPUs idle. |
| 3 | A backlog no longer doubles the rebuild's share. No cache from here on. | 0.31 GB/s, p99 2 s. The set recovered slowly instead of never. |
| 4 | 7 + 7 foreground and destage threads in place of 8 + 6 | No better. Not kept. |
| 5 | 6 + 8 threads | The whole load, at a p99 of 5 to 8 ms and 4.5 ms when healthy. Not kept. |
| 6 | A batch goes to the shortest queue, rebuild threads included. Lookups and blocks are prefetched. | The whole load in every interval. 0.31 to 0.82 GB/s within the table, and then **0.81 to 1.31 GB/s at a p99 of 1.5 to 2.2 ms**. |

The four changes of step 2 and the two of step 6 were measured only together. Within the last run, passing the table doubled the rate, but the table's rows
are also the only ones that the compact store must still copy. The catch-up rose from 0.11 to 0.33 GB/s without a change of its own.

## Why step 2 failed

Eight lanes share six destage threads, so two threads saturated first, and spreading the batches was right. The signal was wrong. Timing the stages of a batch gave
these means, in ms:

| State | Wait for the thread | Reads and parity | Intent |
|---|---|---|---|
| Healthy | 0.2 to 0.5 | 2.2 to 3.3 | 0.5 to 1.1 |
| Throttled | 2.2 to 3.6 | 18 to 25 | 4 to 7 |

No thread was more than 83% busy. A utilization that is 20 ms old makes all lanes choose the same thread, which then works through a queue while the others wait.
A shared count of the batches on each thread has no such lag.

## What remains: the first minute

Two of three later runs on another host stalled writes in the rebuild's first 30 to 60 s, while the table is still degraded. This host does so at 190,000 writes/s: it then takes 158,000 to 197,000,
with a p99 of up to 2.7 s, and the merge falls to 211 regions/s. Without [the preference for the rebuild threads](sustained-writes.md#the-cause) it takes 159,000 to 209,000, with 2.3 s.
So that rule is at most a small part of the cause. The rebuild's guaranteed share is [now suspended during such a backlog](bugs/rebuild-share-throttles-writes.md).

At c8e3a37, a whole rebuild of 128 GiB disks ran under the main load, across a kill of the controller and a restart of the replacement. It took 109 s, and no request failed. The longest reply took 2.3 s,
and the read-back without two other members found no wrong block.

## The slow start is not the pacer's search

Single runs of the first 42 s on 32 AMD EPYC vCPUs, with a trace of the pacer's decisions, the uniform load and 6 + 4 + 8 threads on local drives:

| Bed, writes/s | Setting | GB/s within the table | After it | What limits it |
|---|---|---|---|---|
| Local, 110,000 | | 0.76 in the first 3 s, then 0.70 to 0.80 | 1.17 to 1.39 | Mostly the tenants' latency |
| Local, 150,000 | | 0.00, and 0.3 once the share is enforced | Not reached | The destage is behind even in the healthy set, and the pacer yields down to one row |
| The same | A floor of 1.5 GB/s | 0.56 to 0.71 | 1.22 to 1.36 | The limit is at its maximum; writes take seconds |
| Stand-in, 150,000 | | 0.12 to 0.32 | Not reached | The backlog, for 35 to 93% of each 3 s |
| The same | A floor of 0.7 GB/s | 0.21 to 0.38 | Not reached | The limit is at its maximum |

So the search ends within 3 s, and the rate doubles where the table ends, even with the limit at its maximum. From the code: each region has two copies, the older one's rows are `RowCheck::kUnused`, and
`StreamedWindow` leaves every window with such a row to the general window. The compact stores also copy only the table's rows. The two causes were not measured separately.
Not built: streaming an unused row whose checked blocks are zeros or pass their own CRC.

## A whole rebuild of 1.92 TB

Four CPUs rebuilt 0.42 GB/s, so 7.68 TB would have taken five hours. This ran at 3aed74f instead:

```
ecvol-bench real-size --distributions uniform --disk-size 1920GB --profile none --writes-per-second 1000 --interval 1m \
    --phases healthy:5s,rebuilding:30%,controller_restart:60%,replacement_restart --set pacer.min_bytes_per_second=4GB
```

| Phase | Seconds | GB/s | Write p99, worst minute, ms |
|---|---|---|---|
| Up to 30% | 1,783 | 0.32 | 90 |
| From a kill of the controller to 60% | 1,590 | 0.36 | 2,013, at the restart |
| From a restart of the replacement to the end | 1,561 | 0.49 | 9.2 |

No request failed, and the longest took 2.6 s. None of 7.3 million checked blocks was wrong; 5.6 million of them were read back with two other members offline. The controller took at most 1.4 GiB beside its cache.
The rates and latencies show little: builds and tests ran beside it, and the hypervisor withheld up to 11 cores. From 50% on, its processes could use 12 shared CPUs instead of 4, and reached 0.70 GB/s.

## A whole rebuild of 7.68 TB

This ran once at 79bfeab, on 10 CPUs of its own, while builds and tests used the other 22:

```
ecvol-bench real-size --distributions uniform --profile none --writes-per-second 1000 --interval 1m --threads 1 \
    --phases healthy:5s,rebuilding:30%,controller_restart:60%,replacement_restart \
    --set pacer.min_bytes_per_second=4GB --set engine.checksum_cache_size=8GiB
```

| Phase | Seconds | GB/s | Write p99, ms | Write p99, worst minute, ms | Longest request, ms |
|---|---|---|---|---|---|
| Up to 30% | 1,897 | 1.21 | 6.4 | 14.7 | 55 |
| From a kill of the controller to 60% | 1,776 | 1.30 | 6.0 | 1,409, at the restart | 1,988 |
| From a restart of the replacement to the end | 2,217 | 1.39 | 4.9 | 6.3 | 37 |

The rebuild resumed from its checkpoint both times, and no request failed. None of 8.7 million checked blocks was wrong; 6.7 million of them were read back with two other members offline.
The controller took at most 1.5 GiB beside its cache. The disks were compact stores, so most rebuilt blocks held zeros, and the read-back covers only the written ones.

## The share on a backlog

[The pacer](pacer.md) doubled the rebuild's guaranteed share when the destage was behind, which gave a saturated set 0.61 GB/s in place of 0.30. But the controller
cannot tell a load that saturates the set from one that it could carry. Any short stall at the real size therefore became permanent. Tenants gain more from
recovering than from a faster rebuild under a load that never pauses, so the rule is gone, and `saturated` loses that gain.

## The cache

Filling only on reuse left the cache empty under a uniform load. Filling on every miss made requests wait for page faults, which take milliseconds for a huge page
in a virtual machine. Now a background thread faults the memory in, and a miss fills an empty slot only if such memory is ready. Its gain is not measured by itself.

That thread first had idle priority, and the cache grew by 30 to 220 MB/s under the main load. In a campaign at a load average of 90, a killed controller then took 6.6 s to exit, and
its clients waited as long. The likely cause is that the idle thread got no CPU. It now has normal priority, and sleeps nine times as long as it works.

## Prefetching

The profile showed six dependent cache misses for each row, at 334 to 578 ns each: the overlay's bucket, the extent state, the shard, the region, its changes, and the
table row's region. A microbenchmark of cold 4 KiB blocks, in ns:

| Operation | No prefetch | The whole block, just before | The whole next block | 1 KiB of the next block |
|---|---|---|---|---|
| XXH3 | 673 | 600 | 480 | 484 |
| Copy from the block | 581 | 595 | 501 | |
| Copy into the block | 218 | 434 | 259 | |

So the reader prefetches 1 KiB of the next row's blocks, and nothing before a copy.

## Wrong guesses, and options that were not built

The dirty rows of the former disk and the mutex of `Validity` were suspects, and are below 1% of the profile.

Keeping 14 bits of every entry would fit the default cache and avoid all the destage's table reads, but one of 16,000 corrupt blocks would then enter the parity.
Reading only an entry and its stamp, in place of the table block, would help only `nbd://` disks, and would not notice a torn table block. Both weaken P6.
