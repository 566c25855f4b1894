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

Runs C and D covered the whole disk. A rebuild runs on one machine, so the table follows the cursor and the threads in place of machines.

| Run | Code | Processor; cache | Covered | End |
|---|---|---|---|---|
| A | 84a2f427 | EPYC with AVX-512; 24 GiB | 7% | Stopped: the cache would have exceeded the memory |
| B | A with af911dd4 and 8b8c0abd | The same host; 12 GiB | 13% | A full compact store. Its default size omitted the log's replica rows, which 6584d93a corrects. |
| C | 9d1c7d69 before its last tuning: B with spaced reads | Zen 3 without AVX-512; 6 GiB | 100% | The read-back was stopped after 45 million blocks. None of 383 million checked blocks was wrong, and no request failed. |
| D | cd0e5467: C with transfers without a copy | Zen 5; 6 GiB | 100% | All 144 million written blocks were read back without two other members. None of 342 million checked blocks was wrong, and no request failed. |

A first machine for run D lost 2 to 10 CPUs to its host, and was replaced after five minutes and 1.3% of the disk.

## The table

| | Run C | Run D | Limit |
|---|---|---|---|
| **Whole rebuild** | **111 min** | **66 min** | 42 min |
| GB/s | 1.16 | 1.95 | 3.07 |
| Distance from the limit | 2.6 × | 1.6 × | |
| CPUs that the host withheld, on average | 0.16 | 1.24 | |
| The checksum table, the first 0.2% | 15 s | 2 min, with 5 to 6 CPUs withheld | 5 s |
| Cursor at 10%; 50%; 90%, min | 13; 58; 101 | 9; 38; 60 | 4; 21; 38 |
| From 90% to the end, min | 10 | 5 | 4 |
| GB/s in the median quiet interval of 30 s | 1.26 | 2.63 | 3.07 |
| Write p50; p99, ms, the median of those intervals | 0.69; 1.9 | 0.45; 0.89 | 0.08; 0.3, a server that does nothing |
| Longest request at the kill of the controller, with a log that was 87% full | 3.9 s | 4.3 s | 0.75 s, the lease |

The limit is the replacement's timeline. It writes 3.5 GB/s, and the tenants' home writes and journal fragments take an eighth of its time. A survivor reads 6.5 GB/s and is not the limit.
There is no tail: the last tenth is as fast as the others. Run B reached 1.54 GB/s at a p99 of 1.6 ms until the overload below.

| Share of the time from 0.2% to 90%, run C; run D | Running | Waiting for a CPU | Asleep, or withheld by the host |
|---|---|---|---|
| 8 foreground threads | 100%; 98%. About 15 points of run C are polling ([probes](write-latency.md)). | 0.1% | 0%; 2% |
| 5 destage threads | 86%; 78% | 10%, behind the control thread and the drive helpers | 4%; 12% |
| 5 rebuild threads | 86%; 83% | 1% | 13%; 16% |
| The control thread | 25%; 26% | 22%; 26% | 53%; 48% |

| Share of the time, the same interval | Run C | Run D |
|---|---|---|
| The pacer holds the rebuild back for the tenants' latency | 56% | 35% |
| It runs as many windows as it may, so the CPUs or the drives limit it | 41% | 55% |
| It keeps only its share, or yields to the destage | 3% | 10% |
| The replacement's timeline is busy, computed from its bytes | About 40% | About 65% |

Nothing is sent between machines. The tenants' sockets take 37% of a foreground thread on Zen 3.

**The machine is busy, not waiting, so the remedy is less work for each request.** On Zen 3 the drives are idle for half of the time. The ten background threads spend most of theirs on the destage:
in a profile of run A at 1.3 GB/s, the bed's 2 µs for each command took 28% of them and copies 16%. Decoding and its CRCs took under 5% of the rebuild threads.
A write needs 7 commands, and 1.5 of them read the checksum table while the cache is this small. That led to [the destage's changes](destage-cpu.md), of which run C has only the first.

## Why the slow intervals were slow

They were slow for a slower machine. The 30 s intervals by the CPUs that the host withheld, as medians:

| Steal, CPUs | Run B: intervals; GB/s; write p99, ms | Run C | Run D |
|---|---|---|---|
| Below 0.1 | 7; 1.63; 1.6 | 157; 1.26; 1.9 | 38; 2.63; 0.89 |
| 0.1 to 0.5 | 10; 1.56; 2.1 | 44; 1.04; 2.8 | 23; 2.38; 1.7 |
| 0.5 to 1 | 3; 1.47; 14 | 11; 0.92; 4.7 | 17; 2.14; 3.2 |
| 1 to 3 | 3; 0.83; 1,745 | 10; 0.72; 17 | 35; 1.62; 7.7 |
| Above 3 | 11; **0.00; 24,700** | None | 19; **0.60; 344** |

At the rate of its quiet intervals, run D would have taken 49 minutes. That is an extrapolation: **no run has finished within an hour.**

## The final code

cc967460 then ran on run D's machine, which was quiet by then, with `--phases healthy:30s,rebuilding:3m,controller_restart:90s`. Each run read its written blocks back without one more member.
None of 92 million checked blocks was wrong, and no request failed.

| One run each | Uniform | Skewed | Limit |
|---|---|---|---|
| Withheld CPUs | 0.08 | 0.02 | |
| GB/s over 4.5 min, with the restart; in the first 30 s | 2.45; 2.40 | 3.00; 2.61 | 3.07 |
| Whole rebuild, extrapolated | 52 min | 43 min | 42 min |
| Write p50; p99, ms, of the median 30 s | 0.47; 0.93 | 0.37; 0.77 | 0.08; 0.3 |
| Longest request at the kill | 2.5 s | 2.8 s | 0.75 s |
| Memory beside the cache, GiB: before the kill; after it | 2.3; 4.7 | 1.9; 3.1 | |

The threads' shares were those of run D within 6 points. Under the uniform load the rate is about 5% below that of run D's quiet intervals, so the last changes gained nothing there on this processor.
The skewed load leaves the replacement more time, because it merges more writes.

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
| A host that withholds CPUs | Run D keeps 62% of its rate at 1 to 3 withheld CPUs, and its p99 is then 9 times as high. A volume and its home writers are tied to their threads. |
| The stand-in and spread sets | A rebuilt GB costs [3.4 core-seconds](transport.md), most of it in the kernel's copies |
| The bed | Its emulator takes 8 of the 26 CPUs, which real drives would leave to the controller |

## Version 6.0.0

Question: have the bug fixes of 6.0.0 changed the time of a whole rebuild at the real size, and where does it go before and after the speed work of that version? Each run needs one machine of 32 CPUs with nothing beside it.

Both runs used the command above on Zen 4, on different hosts. Run E is c84865ff. Run F is 491b54d3 with the changes of 81ea7947, bc1a8c4d and 6974ccfb, before the later fixes of that version.

| | Run E | Run F | Limit |
|---|---|---|---|
| **Whole rebuild** | **66 min** | **53 min** | 42 min |
| GB/s | 1.95 | 2.42 | 3.07 |
| Distance from the limit | 1.6 × | 1.27 × | |
| CPUs that the host withheld, on average | 0.46 | 0.01 | |
| Cursor at 0.2%; 10%; 50%; 90%, min | 0.3; 9.7; 34; 60 | 0.2; 5.9; 27; 48 | 0.1; 4; 21; 38 |
| From 90% to the end, min | 5.7 | 5.2 | 4 |
| Quiet intervals of 30 s: their count; median GB/s | 74 of 131; 2.25 | All 106; 2.45 | 3.07 |
| Their median write p50; p99, ms | 0.51; 1.05 | 0.44; 0.90 | 0.08; 0.3 |
| Longest request at the kill | 3.1 s | 2.6 s | 0.75 s |
| Memory beside the cache, GiB | 5.0 | 4.8 | |
| Checked blocks, none of them wrong | 301 million; the read-back was stopped | 301 million, with all 141 million written ones read back without two other members | |

| Share of the time from 0.2% to 90%: running; waiting for a CPU | Run E | Run F |
|---|---|---|
| 8 foreground threads, with their polling | 99%; 0.1% | 100%; 0.1% |
| 5 destage threads | 84%; 11% | 85%; 11% |
| 5 rebuild threads | 87%; 1% | 90%; 1% |
| The control thread | 29%; 26% | 30%; 28% |
| The pacer's limit is the CPUs or drives; the latency; the share or backlog | 66%; 31%; 3% | 67%; 33%; 0% |

**Most of the difference is the host.** Run E's 24 intervals with over one withheld CPU had 1.12 GB/s at a p99 of 8.5 ms. Its quiet ones are within 9% of run F, and hosts of one processor differ by as much.
In alternating minutes on run F's host, the quiet intervals of 5.0.0 had 1.9 to 2.1 GB/s, those of c84865ff 2.0 to 2.4, and those of 38bff1a9 2.0 to 2.2 at a worse p99, which led to the [longer delay of a lane's takeover](hot-lanes.md#the-delay-before-a-takeover).
There is no tail, and no request failed. In run F, 88 of the 106 intervals had a write p99 of at most 1 ms, and the others at most 1.31, apart from the one with the kill.

What stands in the way on Zen 4 is as before: the background threads are busy for nearly 90% of the time, and the latency goal holds the rebuild back for a third of it. The emulator takes 8 more CPUs.

**A saturating load** ran once on Zen 4, with the first version of the [share that is never suspended](pacer.md#a-share-that-is-never-suspended), and `--writes-per-second 500000 --log-fraction 0.93 --phases healthy:20s,rebuilding:100s,controller_restart:70s`.
The rebuild kept 0.98 GB/s, and 1.02 across the restart, which is about 35% of its idle rate of 2.85. The tenants fell from 289,000 writes/s to 225,000 and then 195,000, and the checksum log reached 99.7%. No request failed.
