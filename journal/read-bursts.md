# Writes behind reads

## Problem

In `boot_storm`, 180 volumes each keep 128 reads of 4 to 128 KiB outstanding beside the main load. The write p99 was 1,309 ms while healthy and 1,577 ms in a rebuild.
A write waited behind reads in four queues:

| Queue | Change |
|---|---|
| The socket: a read that waited for admission or memory stopped its connection | Reads wait in a list of headers. The connection and the volume count reads and writes separately. |
| The replies: a write's reply followed all finished reads | A read's reply enters the output only when that is nearly empty |
| The event loop: one iteration started and answered every admitted read | `ReadScheduler` gives each iteration a quantum of reads |
| The disks' foreground connections, which also carry the journal | A lane with writes has a bounded number of blocks in flight there. The others run on the rebuild threads. |

## Measurements

One run each of `ecvol-bench run --duration 2s --scenarios boot_storm`, with disks of 1 or 2 GiB. The four changes were not measured separately, but their parameters were.

| Variant | Write p99, ms: healthy; rebuilding | Reads, GB/s: healthy; rebuilding | Rebuild, GB/s |
|---|---|---|---|
| 5169a23 | 1,309; 1,577 | 2.2; 1.5 | 0.43 |
| All four, with a quantum of 256 KiB, and surplus reads on the destage connections | 319; 856 | 3.3; 2.9 | 0.19 |
| Surplus reads on the bulk connections | 352; 302 | 2.5; 2.5 | 0.19 |
| That, and 1 MiB of running reads for each thread in place of up to 32 | 8.9; 47 | 3.3; 1.8 | 0.69 |
| The bulk connections, and a quantum of 64 KiB | 3.5; 113 | 2.6; 2.2 | 0.24 |
| **The bulk connections, and both bounds** | 3.0; 4.9 | 2.6; 1.8 | 0.76 |

The first guess was that removing the queues would be enough. But reads that were allowed to take 100 ms saturated the disks' CPUs, the destage backlog doubled,
and the iterations were still long. The two smaller bounds apply only to a thread that has had a write in the last 100 ms, and the first one rises again while reads take under 1 ms.

Two faults remained after that:

| Symptom | Cause | Change |
|---|---|---|
| A healthy p99 of 247 and 319 ms, all in the first 0.6 s | The load generator faulted in 1 GB of buffers | It does so before the load starts: 3.5 and 3.4 ms. The first row above includes that stall, but its median was 856 ms. |
| A p99 of 12 and 63 ms in the rebuild, and reads of 3 s | Rebuild threads took turns, so the reads in flight probably gathered on one whose CPU a disk saturated | `SurplusReadSelector` weighs each thread's reads and its free CPU time |

Three runs at 25495bc on 4 GiB disks then had 12.1, 3.3 and 3.0 ms while healthy, and 6.3, 4.6 and 4.3 ms in a rebuild of 0.5 GB/s, with 2.1 to 2.4 GB/s of reads.
In the first 100 ms of a storm, which the warm-up excludes, the write p99 is 32 to 38 ms. In `read_bursts` the write p99 is 3.5 to 4.9 ms, and the reads pay for the smaller
bounds: their p99 rose from 90 to 99 ms to 168 to 201 ms.

## The read balancer

Three alternating runs of `bursts` for each variant, with the write p99 during the rebuild:

| A lane that is behind | ms |
|---|---|
| Keeps its small reads | 88, 41, 11 |
| Passes them to the rebuild threads | 6.3, 3.4, 29 |
| **Passes them to less busy foreground threads** | 4.9, 2.9, 9.7 |

So the balancer stays. Decoded reads of one block also stay on the foreground threads up to a larger bound: on rebuild threads, single requests took 50 ms and more.

## Deep queues on several connections

With reads on several connections, `DeepQueueTest` lost all sessions: a connection at the end of a disk's queue of reads was silent while checkpoints were answered.
A probe that overtook such a queue also made its reads count as hung. Neither verdict applies now while the disk is answering earlier requests.

## Not built

A write that waits for admission still stops its connection. Receiving behind it would hold payloads for a throttled volume, and C1's probes assume one waiting write.
The volumes' four schedulers were not merged.
