# Paired measurements of the tail latency

## Problem

The write p99 during a rebuild was 1.2 to 1.3 ms against a target of 1 ms. Whole runs differ by more than that between hosts and
minutes, so no single change could be judged.

## Method

A temporary build switched between variants every 160 ms, in shuffled order, within one run, and kept a histogram for each. The
first fifth of each slot was discarded. The host's noise then hits all variants alike, and a p50 repeats within 10 µs. The method
cannot judge a change whose effect outlasts a slot, such as the destage backlog. Each row is one run of the uniform load.

## What the rebuild costs

On a dedicated machine with a quiet host. Write latency in µs:

| Variant | GB/s | p50 | p90 | p97 | p99 |
|---|---|---|---|---|---|
| Defaults | 0.64 | 560 | 860 | 1,090 | 1,360 |
| Fixed rate | 0.05 | 420 | 680 | 870 | **1,070** |
| Fixed rate | 0.34 | 480 | 740 | 920 | 1,100 |
| Fixed rate | 0.78 | 610 | 950 | 1,230 | 1,540 |
| Window of 256 KiB | 0.62 | 540 | 830 | 1,030 | 1,260 |
| Window of 128 KiB | 0.56 | 520 | 800 | 1,010 | 1,230 |
| No windows on the destage threads | | 560 | 870 | 1,110 | 1,380 |
| Turns of 64 KiB | | 570 | 870 | 1,120 | 1,400 |
| Destage batches of 48 rows | | 530 | 820 | 1,030 | 1,260 |
| Mirrors for up to 16 blocks | | 550 | 840 | 1,060 | 1,280 |

**The degraded set missed 1 ms with almost no rebuild, so no lower floor would have made that run's headline valid.** Nothing gains
over 10%, and the smaller windows pay for it with the rate. None was kept.

## Designs against the tail

On a shared machine, at 0.57 GB/s. None was kept.

| Variant | p50 | p90 | p97 | p99 |
|---|---|---|---|---|
| Defaults | 430 | 720 | 980 | 1,290 |
| A journal fragment is hedged after 450 µs | 440 | 750 | 1,020 | 1,330 |
| The disk's timeline starts at the kernel's receive timestamp | 430 | 760 | 1,080 | 1,490 |
| Time slots of 1 ms keep bulk I/O off the members that take mirrors | 400 | 750 | 1,070 | 1,470 |
| A thread spins for a timer that is about to expire | 430 | 780 | 1,170 | 2,330 |
| Group commit delay of 200 µs | 410 | 720 | 1,000 | 1,250 |
| Receive turns of 32 KiB | 440 | 710 | 940 | 1,190 |
| Home writes in rounds of 16 blocks | 410 | 700 | 980 | 1,270 |

| Also tried | Result |
|---|---|
| Four mirrors that commit on three; no yield after a write; `PAUSE` while polling | No gain, or worse |
| One thread for all reads | Mixed, and twice a p99 of 10 ms |
| 10 + 4 or 9 + 5 foreground and destage threads, with helpers for the destage | Overload |
| An allocator with huge pages that never decommits | User time over network time 0.50 and 0.45, against 0.53 and 0.43; twice the resident memory |
| Link-time optimization | No visible gain |
| Prefetching before the Galois-field kernels | At most 15% in a microbenchmark of that kernel |
| More helpers and helped batches, for the sustained and the sequential rate | Within the noise |

The wrong guess behind most of these was that the tail comes from queues inside the set. Each vCPU loses 0.5 to 5% of its time in
gaps of over 180 µs, and a write needs four CPUs or more.

## The rebuild without load

With exclusive turns of 512 KiB, each source delivered its whole window before the next began. A streamed read now gets 128 KiB in a turn,
so that the sums should stay in the cache.

| Comparison, GB/s | Before | After |
|---|---|---|
| Paired, shared machine | 2.26; 2.02 | 2.38; 2.18 |
| Paired, dedicated machine | 2.66, 2.68, 2.79 | 2.53, 2.79, 2.65 |
| Alternating commits, dedicated machine | 2.57, 2.78, 2.71, 2.68, 2.70 | 2.79, 2.77, 2.78, 2.88, 2.77 |

**It is kept on weak evidence:** one comparison shows nothing, and in the last one the sustained write rate, which the change cannot
affect, also differed by 5%. Three, four and six windows for each thread instead of two gave 2.56 to 2.67, 2.56 to 2.75 and 2.48 to 2.60.

The profile's write rate allows 875 ms for the 3.06 GB of one cycle, and a good cycle takes 1,050 ms. About 20 ms go to claiming the disk,
and 35 to 50 ms to zeroing the free extents, which the stand-in has to read. Neither the controller's threads nor the disks' are saturated in the rest.
