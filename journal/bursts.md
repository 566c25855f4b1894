# Bursts during a rebuild

## Problem

The `bursts` scenario sends 400,000 skewed requests/s for 100 ms of every 200 ms. Its write p99 was 37 ms during a rebuild, against 2 to 4 ms
while healthy: the worst gap of all traffic shapes. [paired-measurements.md](paired-measurements.md) explains the paired runs.

## Shared reads

A lane with more than 16 requests in progress passed its reads to the other threads in turn. In a burst every lane is behind, so the busiest
received the reads of all others. The larger rounds of home writes, the other suspect, were not the cause.

| Variant; one paired run of the skewed load on a shared machine | p97, µs | p99, µs |
|---|---|---|
| **From 16 requests, only to a less busy thread** (`5cadb9f`) | 1,020 | 1,560 |
| From 16, in turn | 1,320 | 7,680 |
| From 4 | 1,590 | 8,980 |
| From 96 | 4,000 | over 10,240 |
| No sharing | 4,340 | over 10,240 |

Two quiet runs of `bursts` then had a p99 under 3 ms, which suggested that the problem was solved. **It was not:** three later runs had 36, 43 and 57 ms.
In those, the write p90 was 4.0, 6.9 and 8.2 ms with this change, and 6.2 ms and twice over 10 ms without it.

## The pacer

Paired runs with slots of 600 ms on a dedicated machine, write p99 in ms. The first run waited longest for the host.

| Rate | Runs |
|---|---|
| Adaptive | 30, 35, 30, 24, 18, 28 |
| Fixed at the floor, 0.8 GB/s | 23, 11, 9.3, 6.5, 11, 9.5 |
| Fixed at 0.4 GB/s | 9.7, 9.0, 6.6, 7.1, 6.0, 3.5 |
| Fixed at 0.03 GB/s | 8.2, 4.2, 3.8, 4.2, 3.6, 2.8 |

The adaptive pacer was worse than any fixed rate. It sped up between bursts, and 10% less for each 10 ms needs a whole burst to come back to the floor.

| Option | Verdict |
|---|---|
| A steeper decrease | Not built. It still reacts after 10 ms, stops at the floor, and sees no request that waits in a socket. |
| One learned rate for each level of load | Not built. It stops at the floor too. |
| Pause when the request rate jumps, while the rebuild is ahead of its floor | The first version gained little: it sped up too slowly between bursts to get ahead. |
| **The same, and double the rate in each interval without writes** (`caf9fb0`) | Chosen |

Alternating runs on a dedicated machine:

| Commit | GB/s | Write p99, ms | The same while healthy |
|---|---|---|---|
| Before; 2 GiB disks | 1.05, 1.07, 1.02, 0.89 | 20, 29, 26, 43 | 3.9, 3.3, 2.8, 6.3 |
| First version | 0.77, 0.78, 0.78, 0.78 | 8.9, 20, 26, 28 | 5.9, 2.0, 5.6, 14 |
| Before; 4 GiB disks | 1.07, 1.22, 1.15, 1.07 | 13, 6.6, 14, 12 | 6.7, 2.8, 2.1, 1.9 |
| Chosen | 0.78, 0.79, 0.79, 0.79 | 5.2, 3.2, 3.2, 3.2 | 5.5, 1.8, 1.7, 1.7 |

**The p99 falls to a quarter, and the rebuild is 30% slower under this traffic:** it averages its floor. Latency won, because the rate counts only
while tenants do not notice. Two more comparisons, of five runs each, got hosts that took 2 to 14 CPUs. Both commits were overloaded there, with a p99 of 0.3 to 44 s.

The steady loads did not change measurably with the first version:

| Load | Before: GB/s; write p99, ms | After |
|---|---|---|
| Skewed | 0.77, 0.88, 0.92, 0.87; 3.2, 1.6, 1.8, 1.6 | 0.95, 0.97, 0.95, 0.86; 1.8, 1.9, 1.3, 1.3 |
| Uniform | 0.67, 0.62, 0.65, 0.53; 2.2, 1.7, 1.8, 2.4 | 0.62, 0.77, 0.69, 0.59; 2.8, 1.8, 1.6, 1.6 |

The detector counts requests, so it misses a burst of a few large ones. Those are left to the latency feedback.

In the next full benchmark, `unaligned` rebuilt at 0.82, 0.94 and 0.92 GB/s with a write p99 of 1.7 to 1.9 ms. One sitting earlier it had 1.01, 1.21 and 1.16 GB/s
with 1.6 to 2.4 ms. The hosts differed, and whether the pause causes this was not separated.
