# The rebuild's data path on local drives

## Problem

On emulated local drives the rebuild under the main load reached 0.7 to 1.1 GB/s, where the replacement's timeline allows 3.07. Prototypes had shown two causes.
The emulator gave each large command to one thread, so its busiest thread delayed every window. And the controller added ten cold sources to a sum one after another, from buffers in small pages.

## The test bed

These changes are no gain of the product.

| Change | Reason | Effect |
|---|---|---|
| One queue for all large commands, and copies of four pages at a time | A busy thread delayed its commands | Measured only in the prototypes: 1.0 to 1.6 GB/s |
| Each command costs its submitter 2 µs | The bed omitted the block layer | 2.2 to 2.5 of the controller's 18 CPUs at 1.1 million commands a second. It is the largest entry of the profile. |
| A long submission reaches the drives in groups of 32, as from the kernel's plug | At first the submitter paid for all commands and then handed them over at once, so a destage batch waited twice | Commands over 100 µs late: 17 to 24% before on Zen 3; 0.7 to 7% after on Emerald Rapids. The hosts differ. |
| 8 emulator threads in place of 6 | A thread copies 3 to 6 GB/s, and 2.2 GB/s need 24 | The controller has 18 CPUs in place of 20 |
| Compact stores | Local drives were never measured at the real size | `real-size --local-drives` |

## The buffers

| Option | Verdict |
|---|---|
| Each connection has its own memory | The earlier design. Huge pages would take 4 MiB for each of 500 connections. |
| A pool of fixed size for each thread | The prototype. A hung drive empties it. |
| **A sparse pool for each thread, large enough for every quota at once** | Chosen. It grows by huge pages. Nothing waits for a buffer, so no connection needs to wake another. |
| The engine's own blocks go to the drive | Not built. It would save up to 1.1 cores of copies in the destage, but a helper process cannot map those blocks, and a late read would write to them. |

A window leases the buffers of its reads. A part beyond the leases' quota, a single block and a part from a socket are copied instead, so the window has one way of decoding for any mix of them.
Sources that all come from sockets are still added as they arrive, because those bytes are in the cache.

| Rebuild without load on Zen 3, one run each | GB/s | Controller core-seconds for each GB |
|---|---|---|
| Buffers of each connection, sources added one by one | 2.05 | 2.77 |
| The pool | 1.96 | 2.59 |
| The pool, and one pass | 2.01 | 2.36 |

The rate did not change, because eight emulator threads copied only 22 GB/s on that host, and 96% of their commands were late. Under the main load no gain of either change showed: the host withheld 0.1 to 1 CPU, and equal runs differed by a quarter.

## The threads

One run each on Zen 3, with 18 CPUs and 2 GiB disks. The host withheld 0.1 to 0.9 CPUs, so only the healthy p99 separates the rows clearly.

| Foreground, destage, rebuild | GB/s | Write p99, ms | Healthy write p99, ms |
|---|---|---|---|
| 6, 4, 8: the proportions for disks on a network | 0.71, 0.66 | 3.8, 4.9 | 2.2, 1.6 |
| 6, 5, 6, and a CPU for the control thread | 0.53 | 2.8 | 1.2 |
| 7, 5, 5, and that CPU | 0.77 | 2.5 | 1.05 |
| 8, 4, 5, and that CPU | 0.82 | 2.6 | 1.08 |
| **8, 5, 5** | 0.91 | 1.7 | 0.80 |

The roles get whole cores, by the sibling lists in sysfs. Every available guest reported one hardware thread for each core, so **that placement has only unit tests and no measurement**.

## Destage batches held the windows' rows

A window waits until no batch holds one of its rows. Batches went to a rebuild thread only when every destage thread had three, so those threads ran saturated beside idle ones, and their home writers fell behind.
The rule exists for rebuild threads that share their CPUs with disk processes, which local drives do not have. These runs switched it within one controller on Emerald Rapids. The host withheld 1.5 to 3.3 CPUs, which spoils the rates and the tails, but hardly these ratios.

| Batches go to | A batch holds its rows, ms | A window waits for them, ms | Rise of the backlog, MiB | GB/s |
|---|---|---|---|---|
| The destage threads first, four runs | 13.8 to 14.6 | 1.1 to 3.6 | 109 to 136 | 0.40 to 1.14 |
| **All ten threads equally**, four runs | 4.3 to 7.9 | 0.1 to 1.1 | 10 to 27 | 0.49 to 1.24 |

The faster runs of both rows had a latency goal of 5 ms or more windows in flight. With the former rule and that goal, the limit of two windows for each thread bound the rate.

Without a visible gain, at that noise: three times as many windows in flight, windows of at most 256 KiB, windows only on rebuild threads, rebuild threads first for batches, and batches of 48 rows.

## The distance from the roofline

With the write path's changes, [the release](results-of-version-5.0.0.md#the-release) reaches 1.29 GB/s at a write p99 of 1.7 ms on Zen 3. That is 42% of the replacement's timeline.

| Limit | GB/s |
|---|---|
| The replacement's timeline (computed) | 3.07 |
| The emulator's copies on that host, without any load | 2.1 to 2.5 |
| The ten CPUs of destage and rebuild: about 6 for the destage, and 2.1 for each GB/s (computed) | 1.9 |

In the instrumented runs the pacer spent about half of its time decreasing for the tenants' latency. So 2.2 GB/s need a cheaper destage, and on that host a faster emulator too. Of the destage's 6 cores,
2 are the charge for its commands, and 1.1 are copies, most of which are probably the driver's. Removing those copies is the next step.

## Wrong guesses

- That the decoder was the limit. It took under 1 core at 0.8 GB/s, and the gain under load came from the threads' work being spread.
- That timings on a machine shared with builds could be kept clean by a lock. Jobs outside it spoiled two of four series, and the host the other two.
