# The size of a round of home writes

## Problem

Over half of the write p99 in a rebuild was [time in the drives' queues](write-latency.md#what-stands-in-the-way), mostly behind small writes. A home writer has one round in flight, and a round took four blocks for each queued item,
which is about a third of the queue. Its thread also runs batches and windows, and a batch's data is released at once when its parity is flushed. So the queue came in bursts, and each burst became one large round.

## Method

```
ecvol-bench run --local-drives --disk-size 2GiB --healthy 500ms --cycles 2500ms --distributions uniform --scenarios rebuild --skip-read-back
```

The variants took turns in one running controller on Emerald Rapids, through switches that were never merged. The pacer chose the rate. Each cell lists every run.
*Round* is the size of the round that the average block is in.

| Variant | GB/s | Write p50, ms | Write p99, ms | Round, blocks | Backlog, MiB |
|---|---|---|---|---|---|
| A third of the queue, at least 32 blocks | 1.88, 1.88, 1.94 | 0.40, 0.39, 0.39 | 1.11, 0.90, 0.95 | 77 | 88 |
| A 32nd of the queue, at least 8 | 2.24, 2.26, 2.24 | 0.34, 0.33, 0.33 | 0.84, 1.11, 0.80 | 26 | 105 |
| **A 96th** | **2.34, 2.40, 2.32** | **0.31, 0.29, 0.30** | **0.80, 0.74, 0.75** | 20 | 131 |
| A 32nd, and batches of 32 rows for 96 | 2.09, 2.24 | 0.33, 0.31 | 0.77, 0.97 | 25 | 110 |
| A 32nd, and batches prefer the rebuild threads | 1.88, 1.81 | 0.29, 0.30 | 0.72, 0.79 | 13 | 88 |
| A 32nd, and no windows on the destage threads | 1.82, 1.81 | 0.30, 0.29 | 0.72, 0.80 | 15 | 96 |
| A 32nd, and neither there | 1.26, 1.31 | 0.26, 0.26 | 0.54, 0.59 | 8 | 81 |

The healthy p50 fell from 0.30 to 0.23 ms, and the healthy p99 from 0.57 to 0.43. The pacer turned most of the gain into rate. Threads that only run home writers give the smallest rounds, but the rebuild then lacks their time.

## Design

A fixed fraction fits one round trip only. At 30 ms, a 96th of the queue would need 7 s to drain a burst of 3,000 blocks (computed), and the disk would be evicted. So the fraction is the mean round trip over 40 ms,
which is about a 90th here. The queue then holds 40 ms of writes at any load and on any disk. A fixed limit of 32 blocks, tried separately, raised the backlog to 217 MiB, and stalled the stand-in on Zen 3.

A write now settles about 80 ms later, because its parity and its data each pass the queue.

| Case | Rule | Reason |
|---|---|---|
| A round takes 40 ms or more, or a session starts | The next round takes the whole queue | With the mean alone, a disk that went to 100 ms of latency was evicted, and so was one that reconnected late. Two simulator tests showed that. |
| Any writer lags by 200 ms | Rounds have at least 32 blocks | A slow disk is recognized by the others' time for each byte, which smaller rounds would about double (computed) |

## The final code

One run each with `--healthy 1s --cycles 3s --duration 2s`, disks of 2 GiB and no read-back, on the same machine without steal. The earlier code was faster here than in the series above, so **the gain in rate on local drives did not repeat.**

| | cd0e5467 | With the even rounds |
|---|---|---|
| Local, uniform: GB/s; write p99, ms; when healthy | 2.22; 0.90; 0.52 | 2.27; 0.75; 0.42 |
| Local, skewed | 2.61; 0.82; 0.46 | 2.55; 0.71; 0.43 |
| Stand-in, uniform | 1.51; 1.57; 0.69 | 2.08; 1.31; 0.47 |
| Read p99 in these three, ms | 1.15, 1.61, 1.31 | 0.72, 0.79, 1.11 |
| Backlog in these three, MiB | 86, 54, 84 | 112, 65, 106 |
| Sustained writes/s, thousands: local; stand-in | 399; 439 | 361, with a profiler attached; 490 |
| Bytes written per tenant byte in that load: local; stand-in | 5.7; 4.2 | 5.7; 4.8 |
| Sequential write on local drives, GB/s | 7.0 | 6.5 |

On EPYC, three alternating runs each with `--duration 3s` and read-backs show **a longer tail in the rebuild.** The host withheld 0.3 CPUs from the first pair.

| Local, uniform | Before | With the even rounds |
|---|---|---|
| GB/s | 1.27, 1.32, 1.33 | 1.18, 1.33, 1.36 |
| Write p99, ms | 1.57, 1.18, 1.21 | 2.00, 1.38, 1.44 |
| When healthy | 0.72, 0.67, 0.62 | 1.18, 0.56, 0.56 |
| Sustained writes/s, thousands | 288, 314, 312 | 305, 301, 330 |
| Sequential write, GB/s | 4.25, 4.31, 3.98 | 4.31, 4.20, 4.41 |

The cause is not known. A guess: while its thread is idle, a writer sends rounds that are sized for the mean round trip back to back, and saturates the drive.
Four variants bounded the size by the last round trip, or paused for a part of the mean. Their host withheld 3 to 5 CPUs, so the 15 runs say nothing, and none was merged.

[At the real size on EPYC](takeover-at-the-real-size.md#result) the background threads are saturated, and the rebuild gained nothing.

Under the sustained load on local drives, the ten background threads take 24 µs for each write, of which 12 are the bed's charge for six commands. No function of the project has over 3% of them.
The foreground threads are half idle then. Giving them batches was not built.

## Wrong guesses

- That shorter batches would shorten the writers' round trips. The rounds stayed as large, so the windows probably set them.
- That the gain would show as a shorter tail in the drives' queues. A journal fragment's wait fell from 200 to 160 µs at the p90, but rose from 430 to 580 at the p99, at the higher rate of the rebuild.
