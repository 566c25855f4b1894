# Where the time of the main job goes

## Question

How long does a whole rebuild of 7.68 TB take under the main load on local drives, and what does it wait for? The run needs 32 CPUs and 60 GiB for about two hours, with nothing beside it, so it got a machine of its own.

## Method

```
ecvol-bench real-size --local-drives --block-stride 128 --distributions uniform --interval 30s \
    --phases healthy:30s,rebuilding:30%,controller_restart --set engine.checksum_cache_size=6GiB
```

The set had its full size, 12 × 7.68 TB, and took 150,000 writes/s and 50,000 reads/s. The machines had 32 vCPUs and 64 GiB, so the cache was smaller than the default 32 GiB of a 128 GiB server.
A script read the controller's metrics and each thread's `/proc/PID/task/*/schedstat` every 5 s. The hosts have other tenants, and differ by half. Each run happened once.

**No run covered the whole disk.** A rebuild runs on one machine, so the table follows the cursor and the threads in place of machines.

| Run | Code | Processor; cache | Covered | End |
|---|---|---|---|---|
| A | 84a2f427 | EPYC with AVX-512; 24 GiB | 7% | Stopped: the cache would have exceeded the memory |
| B | A with af911dd4 and 8b8c0abd | The same host; 12 GiB | 13% | A full compact store. Its default size omitted the log's replica rows, which 6584d93a corrects. |
| C | 9d1c7d69 before its last tuning: B with spaced reads | Zen 3 without AVX-512; 6 GiB | 72% | It was still running when this was written |

## The table

| | Run B | Run C | Limit |
|---|---|---|---|
| Rate, GB/s, after the checksum table | 1.54, until the overload below | 1.10 up to 50%, and 1.24 from there | 3.07 |
| Whole rebuild, extrapolated from that rate | 83 min | 110 min | 42 min |
| Distance from the limit | 2.0 × | 2.6 × | |
| The checksum table, the first 0.2% | 41 s, after a stall of the host; 71 s in run A | 15 s | 5 s |
| Cursor at 10%; 30%; 50% | 9 min; not reached | 13; 36; 58 min | 4; 13; 21 min |
| Cursor at 90% and 100%: the tail | Not reached | Not reached | 38; 42 min |
| Write p50; p99, ms, the median of the quiet 30 s intervals | 0.61; 1.6 | 0.69; 1.9 | 0.08; 0.3, a server that does nothing |
| Longest request at a kill of the controller | | 3.9 s, with a log that was 87% full | 0.75 s, the lease |

The limit is the replacement's timeline. It writes 3.5 GB/s, and the tenants' home writes and journal fragments take an eighth of its time. A survivor reads 6.5 GB/s and is not the limit.

| Share of the time, from 0.2% to 30% of run C | Running | Waiting for a CPU | Asleep: no command has completed and no work is queued |
|---|---|---|---|
| 8 foreground threads | 99%, of which about 15 points are polling ([probes](write-latency.md)) | 0.1% | 1% |
| 5 destage threads | 85% | 10%, behind the control thread and the drive helpers | 5% |
| 5 rebuild threads | 85% | 1% | 14% |
| The control thread | 26% | 22% | 52% |

| Share of the time, the same interval | |
|---|---|
| A survivor's timeline is busy, computed from 1.27 GB/s read and 0.31 written | About 45%, with the tenants' small commands |
| The replacement's | About 40% |
| The pacer holds the rebuild back for the tenants' latency | 63% |
| It runs as many windows as it may, so the CPUs limit it | 33% |
| It keeps only its share, or yields to the destage | 4% |

Nothing is sent between machines. The tenants' sockets take 37% of a foreground thread on this processor.

**The machine is busy, not waiting, so the remedy is less work for each request.** The drives are idle for half of the time. The ten background threads spend most of theirs on the destage:
in a profile of run A at 1.3 GB/s, the bed's 2 µs for each command took 28% of them and copies 16%. Decoding and its CRCs took under 5% of the rebuild threads.
A write needs 7 commands, and 1.5 of them read the checksum table while the cache is this small. That led to [the destage's changes](destage-cpu.md), of which run C has only the first.

## Why the slow intervals were slow

They were slow for a slower machine. The 30 s intervals by the CPUs that the host withheld, as medians:

| Steal, CPUs | Run B: intervals; GB/s; write p99, ms | Run C, its first 45 min |
|---|---|---|
| Below 0.1 | 7; 1.63; 1.6 | 37; 1.22; 2.0 |
| 0.1 to 0.5 | 10; 1.56; 2.1 | 38; 1.04; 2.8 |
| 0.5 to 1 | 3; 1.47; 14 | 8; 0.90; 4.6 |
| 1 to 3 | 3; 0.83; 1,745 | 7; 0.72; 17 |
| Above 3 | 11; **0.00; 24,700** | None |

## The hard case: an overload that lasts

In run B the host withheld 3 to 9 CPUs for six minutes. The set then took 98,000 to 185,000 writes/s, the clients' queues grew to 39 s, and the generator dropped 236,000 requests. None of 53 million checked blocks was wrong. The run's 69,258 failed requests all followed the emulator's abort at the full store.

The rebuild stood at 0.09 GB/s, although it is promised a share for half of the time. The checksum log rose from 88% to 99.7%, because the merge's rows queue behind the tenants' home writes, and a nearly full log overrode the share.
Since de86b37d the log suspends the share only for a limited time. A change that let the table's rows overtake was not merged: it broke a test of the surplus reads, and its gain was not measured directly.

Recovery is slow too. In run A, a stall of the host left a queue of 7 s, which took 60 s to drain: the set had only about a tenth more capacity than the load. My profiler was attached during that stall, and may have caused it.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The destage's CPU time | 33 to 40 µs for each write, against a limit of 19. At 150,000 writes/s that is 5 to 6 of the 10 background CPUs, and more while rows are degraded. |
| The foreground threads | 85% busy on Zen 3, so the p99 is above the goal before the rebuild begins, and the pacer yields |
| The bed | Its emulator takes 8 of the 26 CPUs, which real drives would leave to the controller |
