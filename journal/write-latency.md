# Where a write's time goes

**The target of 2.2 GB/s at a write p99 of 1 ms is still missed under the uniform load.** The changes below took about 55 µs from the typical write. What remains of the tail is in the [last section](#what-stands-in-the-way).

## Method

`ecvol-bench run --local-drives --skip-read-back` with disks of 1 or 2 GiB. Probes that were never merged gave a quarter of the writes a timestamp at each stage, in the generator, the controller and the emulator.
They cost about 1 µs for each request. The variants of a series took turns every 60 or 200 ms in one running controller, so each had the same host and the same rebuilds. A cell is one series of 0.5 to 4 s for each variant.
A p50 repeats within 10 µs and the CPU time within 0.4 µs. **A p99 repeats only within about 15%.** No run had a wrong block or a failed request.

*Intel* is a guest with 32 Emerald Rapids vCPUs and at most 0.11 CPUs of steal. *EPYC* has 32 vCPUs without GFNI, and had up to 0.9 CPUs of steal.
*Busy* is a foreground thread's time outside its waits, for each request. `request_cpu_us` also counts polling: eight foreground threads that never sleep make 40 of its 64 µs.

## Before

84a2f427 on Intel. Mean µs of the writes near each quantile.

| Stage | Uniform, healthy: p50, p99 | Uniform, at 1.66 GB/s | Skewed, at 1.89 GB/s |
|---|---|---|---|
| Generator | 8, 6 | 9, 10 | 13, 14 |
| In the socket, and admission | 24, 85 | 32, 125 | 42, 194 |
| **Filling the record** | **141, 203** | **159**, 169 | **116**, 154 |
| Encoding | 41, 60 | 41, 69 | 37, 86 |
| Submission | 22, 30 | 18, 32 | 19, 42 |
| **Slowest fragment's drive** | 95, 158 | 127, **581** | 88, **425** |
| Completion waits for the loop | 7, 24 | 9, 66 | 14, 132 |
| Reply | 37, 75 | 41, 105 | 60, 171 |
| Latency at the quantile | 373, 634 | 436, 1,146 | 389, 1,201 |
| Busiest foreground thread | 63% | 66% | 93% |

An idle drive takes 21 µs. With the rebuild capped at 1.33 GB/s, the drive's stage was 110 and 233 µs, and the p99 0.90 ms. The rise of the median since version 4.0.0 matches the wait that [fills the records](write-path.md).

A request keeps its thread busy for 24 µs on Intel and 32 on EPYC, where the threads are then 85% busy. In timer profiles, as shares of a thread:

| | `sendmsg` | `recvmsg` | The bed's 2 µs for each command | Encoding and sending records | Planning the destage |
|---|---|---|---|---|---|
| Intel | 14% | 6% | 7% | 13% | About 1% |
| EPYC | 27% | 10% | 7% | About 17% | About 1% |

Over loopback, a reply's `sendmsg` also runs the client's receive path.

## Each change by itself

| Change | Intel | EPYC |
|---|---|---|
| A record on local drives ends at five blocks (dc893f17) | p50 355 to 322 and 353 to 304 µs when healthy; 399 to 357 and 396 to 355 in a rebuild. The p99 is unchanged. Busy rises by 0.6 to 1.6 µs, and the journal's bytes from 1.85 to 1.90. | p50 446 to 431 and 432 to 414. Busy rises by 0.9 and 1.4 µs. |
| A reused buffer for the fragment's header (9875622d) | Not measured alone | Busy 32.0 to 31.5 µs |
| Fragments reach the drive without a copy (the same commit) | Busy 24.9 to 24.4 µs | 31.5 to 31.1; in another series 33.5 to 33.6 |
| The journal space is locked by stream (fa49f9e2) | Busy 23.6 to 23.1 µs. `cpu_gaps`: 6.5 to 6.3 ms, within the noise. | Not measured |
| A foreground read polls the checksum table's lock (f7574c5b) | `cpu_gaps`: 7.0 to 6.3 and 7.3 to 6.5 ms | `cpu_gaps`: 8.6 to 7.3 ms. `boot_storm`: 7.7 to 5.8 ms. |
| Free heap pages are returned after 10 s (0f8a9860) | No effect on a quiet host. Before, the controller made 350 calls of `mprotect` and `madvise` in a second. | Not separated from the steal |
| A stalled loop counts as occupied during the stall (898a0b10) | Not measured | Not measured |
| The first five together | Healthy p50 354 to 298 µs, and p99 599 to 555. At 1.87 GB/s: 412 to 372, and 1,138 to 1,000. Busy is unchanged. | |

Figures of `cpu_gaps` and `boot_storm` are the write p99 during a rebuild. The p50 at queue depth 1 is 65 µs before and after.

A record of n blocks takes n + 4 blocks on the drives: one header more than data, and three parities. So five is the smallest size that keeps the total below 5 bytes for each tenant byte.
While a member is out of sync, records are narrower and the total is about 5.4, where it was 5.3.

The locks were found by recording where the foreground threads left their CPUs under `cpu_gaps`. In 2 s on Intel, the gaps themselves took 865 ms of the eight threads, the checksum table's locks 128 ms, and the journal space's 21 ms.
On EPYC these were 881, 219 and 56 ms. A wait for the journal space stops every lane at once.

## What failed

| Variant | Result |
|---|---|
| Polling without `sched_yield`, or with `pause` | No gain |
| Completions and their replies before new requests | Their waits fell by a third or more at the p99, and the total did not change |
| At most six sockets in an iteration | `cpu_gaps` fell by 6 to 32% in three series. Not kept: the answers of `nbd://` disks would wait behind the timers that hedge them. |
| At most 120 or 50 µs of receiving in an iteration, for tenants only | `cpu_gaps` 6.3 to 5.6 and 6.1 ms on Intel. But `boot_storm` rose from 5.8 to 18 and 20 ms on EPYC, and the p99 beside a bulk writer from 1.1 to 1.2 and 2.6 ms on Intel. |
| Another thread submits the busiest lane's fragments | Skewed and healthy: 683 to 600 µs on Intel, and 1,367 to 1,359 on EPYC. In a rebuild it was no better, and once 8.8 ms for 2.4. The lane then depends on two threads. |
| The busiest lane passes on its reads sooner | No gain |
| `group_commit_delay` of 150 µs | p50 lower by 70 µs, for 5.5 bytes and 16% more CPU time |
| Records of three blocks, at most two wide | Healthy p50 237 and p99 515 µs, for 6.4 bytes |
| At most two wide | Healthy p50 252 for 298 µs, and busy 21.1 for 23.1 µs, for 6.2 bytes |
| Any width during a rebuild | 4.9 bytes for 5.4, but p50 400 for 355 µs, and p99 1.3 for 1.0 ms |
| Non-temporal stores for the header; `send` for `sendmsg` | No gain on Intel |
| Huge pages for the heap | None on Intel, and 1 to 5% of the CPU time in one pair on EPYC. mimalloc would first take the host's reserved huge pages. |

One series on EPYC had about 14 CPUs of steal. Every variant was overloaded, with latencies of 10 to 40 s.

## Wrong guesses

- That the destage's planning and the fences make the long iterations. Iterations above 200 µs had 1 to 3% of the busy time on Intel.
- That the 7% of an EPYC thread in the copy of a fragment's header came from a misaligned `memcpy`. An aligned copy saved 1.3%. More likely the emulator's core still holds the target's cache lines.

## What stands in the way

After these changes, on Intel under the uniform load:

| Stage, µs | Healthy: p50, p99 | At 1.87 GB/s |
|---|---|---|
| Generator | 8, 9 | 9, 10 |
| In the socket, and admission | 24, 60 | 28, 69 |
| Filling the record | 91, 198 | 118, 172 |
| Encoding and submission | 48, 53 | 43, 65 |
| **Slowest fragment's drive** | 86, 157 | 122, **570** |
| Completion waits for the loop | 7, 9 | 8, 43 |
| Reply | 36, 72 | 45, 78 |
| Latency at the quantile | 298, 555 | 372, 1,000 |

1. **The drives' queues** are over half of the tail in a rebuild, and the foreground loop a quarter. The healthy 157 µs match a home write round of 32 blocks.
   In a rebuild the stage is about 570 µs at the p99 and at the p99.9 alike.
   In one series, 2,000 fragments that waited over 400 µs had on average 364 µs of small writes ahead of them, 137 of large reads, 85 of small reads and 11 of large writes.
   **So the home write rounds, which grow with their queue, probably matter more than the windows.** Rounds of at most 32 blocks had a p50 of 395 for 448 µs there, and a p90 of 651 for 766.
   That series had 0.28 CPUs of steal, so its p99 says nothing, and such a bound also limits the sustained rate. It is the next thing to try.
2. **The limit of 5 bytes** costs the wait for five writes and nine commands for each record. Without it, the healthy p50 was a third lower.
3. **On EPYC the foreground threads are nearly saturated.** They are 88% busy in a rebuild, and its p99 was 1.5 to 3 ms. The kernel and the bed's charge take half of their time, and only one function of the project has over 2%.
4. **A volume is still tied to one thread.** At 150,000 writes/s that does not decide the result: in a rebuild at the same pace, the skewed and the uniform p99 were 0.87 and 0.86 ms on Intel, and 1.8 and 2.4 on EPYC.
   At 200,000 the skewed p99 was 2.4 and 3.2 ms, mostly in the busiest thread's loop. Moving its records did not help, so its [sockets](connection-balance.md) have to move.
   Two skewed series with small disks had single stalls of 40 to 55 ms, whose cause was not found.
5. **`cpu_gaps` has 6.3 ms on Intel and 7.3 on EPYC,** against a target of 5. A write waits out the rest of a gap of up to 5 ms on its own thread or its emulator thread, and then for that thread's backlog.
   `boot_storm` had 1.8 to 2.9 ms on Intel. On EPYC it had 5.8 ms in a rebuild, and 13 ms before it.

One run of each distribution with all changes had that steal too: 1.63 GB/s at 1.6 ms and 4.92 bytes under the uniform load, and 2.06 GB/s at 3.2 ms and 4.43 bytes under the skewed one. `request_cpu_us` was 62 and 55.
