# The foreground's CPU time for one write

**The bookkeeping was not halved.** The project's own code fell from 13.3 to 11.4 µs for each write, and one volume takes 244,000 writes/s instead of 193,000. [What remains](#what-stands-in-the-way) is spread thinly.

## Method

`ecvol-bench run --local-drives --distributions uniform --skip-read-back` with disks of 1 GiB, on 32 Emerald Rapids vCPUs without steal. `perf record -e cpu-clock` sampled the foreground threads for 4 s of healthy load.
A figure is µs for each write, with a third of a read and without polling. Each column is one run. No run had a wrong block or a failed request.

**Two runs of one program differ by 20% without any steal,** so only the functions that a change touches can show its gain.

| | 5.0.0 | c84865ff | c84865ff, half an hour later | 142e1e3c, just before that |
|---|---|---|---|---|
| `sendmsg` | 8.3 | 10.6 | 8.5 | 6.6 |
| `recvmsg` | 3.4 | 3.4 | 2.9 | 2.5 |
| The bed's charge for 2.1 commands | 5.2 | 5.4 | 5.0 | 5.0 |
| Other kernel code | 0.9 | 1.0 | 0.7 | 0.7 |
| The project's code and its libraries | 15.4 | 17.2 | 13.3 | 11.4 |
| **Total** | **33.1** | **37.6** | **30.5** | **26.2** |
| `hot_volume`, writes/s | | 190,000 | 193,000 | 244,000 |

5.0.0 lies between the two runs of c84865ff, and its profile has the same large functions. So the bug fixes in between have added no cost that this method can see.
No change explains the last column's fall in the socket calls. That column also has the three commits up to f5b5c7bd, which made the driver and the hashes cheaper, and lacks 87ec21c7.

## Each change by itself

The time in the functions that it touches, in the last two columns' runs.

| Change | Main load | `hot_volume` |
|---|---|---|
| A fragment's header is encoded in its block, after a prefetch for writing; the slices' buffer is reused (25658fc7) | 3.83 to 2.94, with the driver's part of that saving | 0.67 to 0.69 |
| `operator new` takes the allocation that its thread freed last (1f79a604) | 0.56 to 0.33 | 0.24 to 0.11 |
| Timers are in a heap, and their callbacks do not move (55c6bbee) | 0.32 to 0.18 | 0.15 to 0.09 |
| A volume's writes are indexed only when one searches them (142e1e3c) | 0.20 to 0.10 | 0.33 to 0.08 |
| A notification without waiters takes no mutex (d8847aa2) | Too small to separate | The same |

The allocation cache rounds to 64 bytes, because an object stays with the thread that frees it. Each thread keeps at most 8.3 MiB.

## Not kept: mirrors during a repair

In a rebuild, a record of five blocks was six fragments with parity. The variants took turns every 50 ms in one controller, for 10 s of rebuild cycles on disks of 3 GiB.
A cell has the write's p50, p90 and p99 inside the engine, and then the thread's busy time, in µs.

| Records | Blocks written | Uniform | Skewed | Uniform at 200,000 writes/s |
|---|---|---|---|---|
| Three wide, as before | 12 | 306, 536, 853; 31.0 | 230, 398, 624; 31.0 | 338, 592; 24.2 |
| Two wide | 15 | 275, 493, 960; 30.7 | 216, 381, 648; 30.7 | 319, 548; 24.4 |
| Mirrored | 24 | 264, 474, 746; 30.2 | 202, 372, 745; 29.6 | 318, 585; 23.6 |
| Mirrored, and ended at four blocks | 20 | 249, 462, 750; 30.1 | 191, 350, 520; 29.6 | 320, 593; 24.5 |
| At three | 16 | 239, 467, 753; 31.4 | 183, 345, 571; 30.0 | 306, 547; 24.9 |

The p99 does not repeat well enough to rank them. The last series had stalls of over 5 ms, probably from a full journal. So the commit "Mirror small records on local drives during a repair" let mirrors fill only a third of it.
In four whole runs on disks of 4 GiB, it gave 2.67 and 2.44 GB/s at a write p99 of 0.67 and 0.75 ms, and the runs between them 2.57 and 2.63 at 0.66 and 0.72 without it.
That is no gain, for up to 7.9 bytes for each tenant byte instead of 5.4 (computed), so the next commit removes it. The bound probably left few mirrors on those disks; the real size was not tried.

## The boot storm

It meets its 10 ms on this host, and did so before these changes. The 14.9 ms of Zen 5 were not reproduced: the only AMD host had about 12 CPUs of steal, and every run on it was overloaded. A higher write rate stands in for a slower processor.

| Code | Disks | Writes/s | Write p99, ms: healthy; rebuilding | Reads, GB/s |
|---|---|---|---|---|
| c84865ff | 1 GiB | 150,000 | 2.9; 2.4 | 2.8; 4.0 |
| 142e1e3c | 1 GiB | 210,000 | 4.1; **36**, and 2.5; **436** | 4.0; 5.3, and 3.6; 3.0 |
| 142e1e3c | 4 GiB | 210,000 | 1.8; 3.2 | 4.2; 4.2 |
| 142e1e3c | 4 GiB | 250,000 | 2.4; 4.0 | 3.5; 3.4 |

The first guess for the bold figures was `ReadScheduler`, which admits more reads when more writes arrive. But `journal_space_waits` rose by thousands in just those seconds, and never on the larger disks.
**A journal on disks of 1 GiB holds about half a second of this load, so their tails say little.**

## What stands in the way

| Of 26 µs | | Why it stays |
|---|---|---|
| Socket calls | 9.0 | With 300 connections, nearly every request has its own two. |
| Commands: the bed's charge and the ring | 5.7 | A record of five blocks needs nine, or the drives get over 5 bytes for each tenant byte. |
| Encoding and submitting them | 2.9 | Overwriting 4 KiB that another core has read takes 0.35 to 0.5 µs in a microbenchmark with `memcpy`, vector stores or prefetches, and 0.9 to 1.1 with non-temporal stores. A write causes 1.8 such headers. |
| A third of a read in the row reader | 1.1 | A second reader for single blocks might save half, and would repeat the rules of verification. It was not built. |
| All else | 7.4 | No function has over 0.25 µs. Most samples are at the first access to one of a connection's or a volume's objects, which are used once in 1.5 ms. On one hot volume, all of the project's code takes 3.3 µs. |
