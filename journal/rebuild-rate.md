# The rebuild's rate on local drives

## Problem

84a2f42 rebuilt 1.3 GB/s at a write p99 of 1.7 ms on Zen 3, and 1.7 GB/s at 1.1 ms on Emerald Rapids. The replacement's timeline allows 3.07.

Unless stated otherwise, a figure is one rebuild of a 3 GiB disk under the uniform load, on a 32-vCPU Emerald Rapids guest with at most 0.06 CPUs of steal.
Variants were switched within one running controller. Equal variants differed by up to 0.25 GB/s and 0.4 ms, so smaller differences do not show.

## Where the time goes

Mean and p99 of a window's stages, in ms:

| Stage | Before: 20 windows of 512 KiB, 1.72 GB/s | After: 60 windows of 256 KiB, 2.27 GB/s |
|---|---|---|
| Waiting for the destage batches in its rows | 0.26, 4.6 | 0.15, 3.8 |
| Waiting for the spacer | | 0.73, 3.8 |
| Reading | 0.89, 2.8 | 0.92, 2.3 |
| Of that, one command in a drive's queue; late in the emulator | 0.11; 0.06 | 0.09; 0.10 |
| Decoding, with the wait for the thread | 2.3, 5.6 | 2.3, 6.7 |
| Of that, arithmetic | 0.62 | 0.31 |
| Writing | 0.93, 2.3 | 0.84, 2.3 |
| Total | 5.1, 11 | 6.0, 13 |
| Cores of the 5 destage and the 5 rebuild threads | 4.1, 4.4 | 4.2, 4.4 |
| A tenant's command in a drive's queue (healthy: 0.017, 0.14) | 0.055, 0.42 | 0.056, 0.35 |

A rebuild takes about a second here. Its first window starts after 28 ms, the limit reaches 3 MiB after 70, and the member is in sync 15 ms after the last window has started.

**The ten background CPUs are the limit.** The pacer was at its largest limit in both runs. The rebuild raises the tenants' tail through the drives' queues:
windows become ready in groups, when a batch releases their fences or a busy thread takes its messages.

One core decodes cold memory at 13 GB/s at best, which is 50 µs for a strip of 64 KiB. Seventeen kernels, with other prefetch distances, hints and unrolling, took 50 to 63 µs.
Under the load a strip takes 76 to 90 µs, so the arithmetic alone costs 1.2 to 1.4 core-seconds for each GB.

## The changes

| Change | Without | With |
|---|---|---|
| Unused rows of the checksum table are streamed. Real size on Zen 3, the first 10 s; includes the other changes and [another bed](#the-test-bed). | 0.62 GB/s | 1.14 |
| One lock for the lookups of a table block. Share of the windows' CPU time. | 10.5% | 0.6% |
| Spaced reads. Write p99; a tenant's wait in a drive at p99. | 1.70 ms; 0.58 ms | 1.02 to 1.41; 0.35 |
| The same, skewed | 2.29 ms; 0.58 ms | 1.25; 0.29 |
| Windows of 256 KiB in place of 512, at 8 MiB in flight | 1.58 GB/s at 1.08 ms | 1.71 at 0.92 |
| 15 MiB in flight in place of 8. The destage's lent blocks came between these runs. | 1.68 GB/s | 1.92 to 2.16 |
| The write lends its buffer to the driver. Cores of the rebuild threads at equal rate. | 4.0 | 3.8 |
| A window on a destage thread counts fourfold, in place of once. GB/s; rise of the backlog. | 2.06; 28 MiB | 2.16; 5 MiB |
| A thread decodes its windows in order | 2.10 and 2.16 GB/s | Within the spread. A window's write takes 0.8 ms in place of 1.3. |

Without the order, ten queued windows would take ten strips' time from each iteration of a thread that also destages. With one strip for each iteration and nothing more, an overloaded thread took 50 ms for a window.
So decoding gets a third of the time, however long the iterations are.

## What failed

| Option | Result |
|---|---|
| Windows of 128 KiB | A tenant's wait in a drive falls to 0.24 ms at p99, but the rate falls by a tenth |
| 100 windows in flight | No more CPU time is used, and the rate is the same |
| Batches prefer the destage threads | The same rate, and the backlog rises by up to 71 MiB |
| A spacer without a bound on its delay | It reserved turns at the low rate of the search, and windows waited for 45 ms |
| Non-temporal prefetches in the decoder | A strip takes 169 µs |
| 7 foreground and 6 rebuild threads | Not judged: the host withheld 0.5 to 1 CPU |
| Spaced reads on the stand-in, Zen 3 | 0.82 and 0.75 GB/s, against 0.81 and 0.71 |
| No pacer rule for the slowest 2% on local drives (9d1c7d6) | With gaps on the CPUs, 1.36 GB/s in place of 0.97 at the same p99. But the skewed load on Zen 3 then had a p99 of 4 and 20 ms, on the bed with the faster copy. The two were not separated, and the rule is back. |
| Streaming unused rows to a mirror too | Seed 96103964: the mirror got a decoded block while a scrub kept the primary's, and the row was no codeword after the switch. It held no data. A mirror now gets the general window. |

## The test bed

| Option | Result | Kept |
|---|---|---|
| A compact store takes no lock for a block that stays zero, and copies each block once | A write of 128 KiB takes 22 µs in place of 62, on Zen 3. The second part was not measured by itself. | Yes; it affects only the real size |
| Pages are copied one after another, not four in turn | One Zen 3 thread copies 14 GB/s in place of 5, and the idle rebuild of 84a2f42 rises from 2.03 to 2.53 GB/s. Under the load it fell from 1.24 to 0.97. No change on Emerald Rapids. | No |
| Ordinary stores, which leave the bytes in the cache as Intel's direct cache access does | A strip takes 39 to 55 µs in place of 76, and the rate rose by 0.1 to 0.4 GB/s | No: the bed keeps the slower case |
| 7 emulator threads, and one more rebuild thread | 2.24 to 2.32 GB/s, with large commands 0.7 ms late | No |

## Zen 3

With the unchanged emulator, single runs gave 1.25 to 1.39 GB/s at 1.7 to 2.2 ms, 1.56 at 1.8 skewed, and 2.03 without load. **That is no gain.** Large commands were 0.5 to 1.9 ms late, and the controller had 2.4 idle cores.
With the faster copy and without the rule for the slowest 2%, three runs alternated with 84a2f42 on its own bed. The first pair had 0.5 to 0.8 CPUs of steal.

| | 84a2f42: GB/s; write p99, ms | Changed |
|---|---|---|
| Uniform | 0.71, 0.98, 1.24; 3.8, 1.8, 1.8 | 1.01, 1.22, 1.42; 3.7, 2.2, 2.0 |
| Skewed | 0.48, 1.36, 1.44; 3.3, 2.3, 2.0 | 0.79, 1.31, 0.92; 3.0, 4.3, 20 |
| No load | 2.03, 2.00, 2.03 | 2.50, 2.70, 2.73 |
| Real size, each 10 s, one run | | 1.14, 1.43, 1.41; 1.6, 1.7, 1.9 |
| Stand-in, uniform | | 0.97, 0.89, 0.79; 2.8, 2.4, 2.2 |

Twelve threads of that guest read 80 GB/s together, or copy 56. A rebuild at 2.2 GB/s makes the emulator copy 24 GB/s and the decoder read 22, so memory is the likely limit once the emulator is not.

## The last series

Three runs of each commit on Emerald Rapids, one series after the other. Neither had a quiet host, so **they confirm no gain and rule out no regression of the tail**.
No block was wrong, and no request failed.

```
ecvol-bench run --local-drives --runs 3 --healthy 1s --cycles 3500ms --duration 1ms --skip-read-back --scenarios rebuild,idle_rebuild
```

| GB/s; write p99, ms | 9aae819, with 1.58 CPUs of steal | 84a2f42, with 0.15 |
|---|---|---|
| Uniform | 1.88, 0.63, 0.75; 7.7, 18, 11 | 1.40, 1.43, 1.61; 12, 1.2, 6.3 |
| Skewed | 1.88, 1.58, 0.80; 12, 7.1, 8.7 | 1.76, 1.85, 2.12; 5.6, 1.5, 1.2 |
| No load | 3.13, 2.65, 2.85 | 2.89, 3.19, 3.07 |
| Core-seconds for each GB without load | 2.5, 2.8, 2.8 | 3.0, 2.5, 2.7 |

The quiet rebuilds with default settings gave 2.33, 2.27 and 1.94 GB/s at 0.98, 0.97 and 1.34 ms. A later build, on the bed with the sequential copy, gave 2.08 and 2.07 at 1.02.
Both lacked the rule for the slowest 2%, with which an earlier quiet run gave 2.03 at 1.15, and without it 1.92 at 1.41.

## A log that stays nearly full

In a whole rebuild under 3 to 5 CPUs of steal, the rebuild stood still for 210 s while the checksum log was nearly full. That rule of the pacer overrode the share without a bound, against R5.
It now suspends the share as a backlog does. The merge has no more priority than before, so tenants then wait for the log.

## What stands in the way

- **Steal.** At 1 CPU of steal the pacer halves its limit, and the rate falls to 1.3 to 2.0 GB/s; at 2 CPUs to 0.7 to 0.9. One stalled lane has an eighth of the requests, which moves the p90. Leaving the slowest lane out of the signal was not tried.
- **A saturated set** rebuilds at 0.05 GB/s while its share is suspended (Zen 3).
- **Bursts** have a write p99 of 10 to 29 ms, against 2.3 when healthy, at 0.4 to 0.7 CPUs of steal. 84a2f42 had 9 and 92.
- **The stand-in** is unchanged, and bound by TCP.

## Wrong guesses

- That the idle rebuild had regressed through fewer windows. On Zen 3 the emulator's copy limits it, and on Emerald Rapids it reached 3.0 to 3.2 GB/s before these changes.
- That windows on local drives delay all lanes alike. They also take memory bandwidth, which the busiest lane can afford least.
- That a faster emulator would raise the rate under load.
