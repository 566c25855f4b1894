# Cache misses, wake-ups and the placement of threads

## Problem

After the work in `write-path-cpu.md` the healthy load had a write p99 of 4 to 7 ms, and a rebuild at 0.4 GB/s overloaded the set.
Yet a profile of all CPUs showed 8 of the 26 idle, and 200,000 context switches per second.

## What the machine charges

Microbenchmarks on the 32-vCPU virtual machine, one run each:

| Operation | Cost |
|---|---|
| A load that misses the caches, in huge pages; in small pages | 334 ns; 578 ns |
| A cache line from another CPU | about 390 ns |
| Copying a cold 4 KiB block, with 24 threads copying | 1.0 to 1.2 µs |

| One unbatched 4 KiB read over loopback, twelve servers | Client CPU | Server CPU |
|---|---|---|
| Each server sleeps on its own CPU | 27 µs | 39 µs |
| The same, with the profile's 80 µs timer | 28 µs | 77 µs |
| All on the client's CPU; with the timer | 9 µs; 18 µs | 14 µs; 33 µs |
| Each server polls on its own CPU | 11 µs | a CPU |

So three cache misses cost as much as a block, and a wake-up as much as thirty.

## Designs

Single runs under the uniform load, on hosts of different speed; they chose the direction and are not comparable in detail.

| Design | Result | Verdict |
|---|---|---|
| All threads float and sleep | Healthy p50 2 to 10 ms | Replaced |
| Each pinned controller thread has a thread of every disk on its own CPU (`ac64a8d`) | The load is not held. A rebuild costs 6.5 cores per GB/s, as before | Removed. Thirteen address spaces on a CPU leave no cache or TLB entry warm |
| One polling thread for each disk, on 12 CPUs; the controller on the other 14 | Healthy p50 0.5 ms. Rebuild 0.71 GB/s at a p99 of 2.4 ms | The base of the next |
| **The same, and rebuild threads that yield to the disks on their CPUs** | 0.90 GB/s at 1.8 ms in the same sitting | Chosen |

With local NVMe drives there are no disk processes, and the rebuild threads have those CPUs to themselves.

## Each change by itself

The tuned code at `4bcec3f` with one change undone, three runs in turn on one set of the reference size: 3 s of healthy load, then
one rebuild under the uniform load. The host took up to 1.5 CPUs during the first round, and almost nothing later. Differences under
about 15% are within the noise.

| Variant | Rebuild, GB/s | Write p99, ms | Healthy p99, ms |
|---|---|---|---|
| Nothing undone | 0.51, 0.65, 0.73 | 5.5, 3.3, 3.0 | 2.4, 1.5, 1.4 |
| No pinning, and disks with sleeping threads | 0.57, 0.72, 0.69 | 101, 13, 11 | 10, 4.1, 3.7 |
| Bulk connections served like the others | 0.61, 0.77, 0.75 | 14, 2.8, 3.8 | 5.0, 0.85, 1.0 |
| No windows on the rebuild threads | 0.39, 0.53, 0.67 | 2.6, 1.2, 1.3 | 1.4, 0.82, 0.89 |
| No windows on the destage threads | 0.54, 0.74, 0.67 | 5.5, 2.8, 2.8 | 3.9, 0.85, 0.89 |
| Scattered requests split before the NBD client | 0.56, 0.76, 0.74 | 4.3, 2.0, 2.3 | 1.6, 0.93, 1.1 |
| No prefetching | 0.55, 0.80, 0.62 | 4.2, 2.3, 2.7 | 2.4, 0.79, 0.85 |
| Coroutine frames from the allocator | 0.51, 0.74, 0.81 | 3.8, 2.0, 1.8 | 3.2, 0.79, 0.89 |
| Two destage batches in flight, not four | 0.65, 0.76, 0.76 | 3.2, 2.3, 2.4 | 1.3, 0.80, 0.89 |
| Home writes in rounds of 128 blocks, not 32 | 0.62, 0.90, 0.77 | 3.3, 1.8, 2.3 | 1.2, 0.74, 1.1 |

Only the placement and polling are clearly visible at this level. **The last five show no gain here.** Three of them show in CPU
profiles, one each: scattered requests, prefetching and the one-line overlay buckets together took the destage threads' user time
from 3.7 to 2.0 cores, and reused frames took the disks' allocator from 0.23 to 0.04 cores.

| Variant | Measure | With | Without |
|---|---|---|---|
| Without load, windows go to the foreground threads instead of those beside the disks | Idle rebuild, GB/s | 2.80, 2.94, 2.91 | 2.49, 2.61, 2.57 |
| Turns of 512 KiB when nothing else runs | The same | 2.80, 2.94, 2.91 | 2.69, 2.82, 2.93 |
| Four times the group commit delay under overload | Sustained writes/s, thousands | 222, 240, 220 | 206, 215, 218 |
| That, and rebuild threads that help the destage | The same | 222, 240, 220 | 210, 218, 221 |

## Trade-offs, in the same sitting

| Setting | Rebuild, GB/s | Write p99, ms | Bytes written per tenant byte |
|---|---|---|---|
| Window of 32 KiB on a member (320 KiB of data) | 0.20, 0.31, 0.24 | 3.6, 1.3, 2.1 | |
| 128 KiB (1.25 MiB) | 0.36, 0.69, 0.68 | 2.0, 1.3, 1.3 | |
| 512 KiB (5 MiB) | 0.51, 0.65, 0.73 | 5.5, 3.3, 3.0 | 9.0, 9.1, 9.3 |
| 2 MiB (20 MiB) | 0.55, 0.81, 0.77 | 31, 3.0, 3.0 | |
| Group commit delay 100 µs, not 300 | 0.55, 0.69, 0.62 | 3.3, 2.4, 2.8 | 9.6, 9.8, 9.8 |
| 600 µs | 0.83, 0.68, 0.67 | 1.5, 2.6, 3.0 | 9.3, 9.5, 9.4 |
| Every record wide | 0.63, 0.75, 0.73 | 3.3, 2.5, 2.7 | 8.5, 8.8, 8.7 |
| Every record mirrored | 0.64, 0.84, 0.64 | 2.8, 2.3, 2.8 | 9.3, 9.5, 9.3 |
| Adaptive pacer, floor 0.4 GB/s instead of 0.8 | 0.49, 0.57, 0.44 | 15, 1.8, 3.1 | |
| Floor 1.2 GB/s | 0.56, 0.83, 0.82 | 4.5, 2.5, 2.5 | |
| Fixed at 0.8 GB/s | 0.54, 0.67, 0.74 | 4.7, 2.7, 1.7 | |

Mirrors now spread over all four groups of members, because a polling disk gains nothing from getting its fragments together. In
single runs, four groups against two gave 0.93 and 0.92 GB/s, at a p99 of 2.9 and 3.2 ms. The default floor became 0.8 GB/s.

Wide records cost the healthy load about 80 µs of median latency, so small ones stay mirrored. At this load the pacer sits at its
floor, so fixed and adaptive are the same; without load only the adaptive one reaches 2.9 GB/s.

A later sitting, three runs each, on a host that took up to 1.5 CPUs:

| Setting | Rebuild, GB/s | Write p99, ms | Kept |
|---|---|---|---|
| Window of 256 KiB | 0.55, 0.57, 0.72 | 3.7, 2.2, 1.6 | No |
| The same, with a 4 ms time slice for the rebuild threads, so that each yield forfeits more | 0.65, 0.63, 0.69 | 2.0, 2.2, 1.7 | No |
| That slice with 512 KiB | 0.56, 0.74, 0.92 | 3.8, 2.4, 1.6 | Yes |
| Window of 128 KiB | 0.51, 0.49, 0.45 | 1.9, 2.2, 1.8 | No |
| The same, with the group commit delay after every record of two or more writes | 0.43, 0.51, 0.51 | 7.6, 2.3, 1.6 | No. It writes 4% fewer bytes, but would delay every client with a small queue |
## Where the time goes now

Cores that do work, without polling, from timer profiles of the uniform load:

| Threads | Healthy | Of that, in `sendmsg` and `recvmsg` | For each rebuilt GB/s |
|---|---|---|---|
| Foreground | 5.6 | 3.8 | |
| Destage | 4.0 | 2.1 | |
| Disks | 5.4 | 4.0 | 2.3 |
| Windows | | | 3.2 |

No function of the project takes more than 2% of a foreground thread. A degraded set adds about 1.5 cores (computed: ten reads for
each twelfth one). At 2.2 GB/s the sum is 15 + 1.5 + 12 = 28.5 of 26 cores, about two thirds of it in the kernel's TCP, and a p99 of
1 ms needs the foreground threads and the disks well below saturation. **The headline target is out of reach of this design on this
machine.** The ordered destage would free about 1.3 cores.

## Wrong guesses

- That both ends on one CPU would be four times cheaper, as they are for one pair of processes.
- That a thread which waits 2 ms for a third of the time has a neighbour that does not yield. A busy disk looks the same. The rebuild
  thread then stopped yielding: 0.63 GB/s at 3.2 ms, against 0.72 at 2.6 ms. The limit is now four fifths.
- That each window should go to the thread that finished its last ones fastest. That is a destage thread, whose backlog then grew by
  350 to 500 MiB.
- That eight lanes on six destage threads need no care. Two threads had two lanes and two home writers, and saturated.
- That smaller receive calls would keep the decoder in the first-level cache. With 64 and 32 KiB the rebuild fell from 1.72 to 1.64 and 1.41 GB/s.
- That large socket buffers, or an allocator that never returns memory, would matter. Neither was measurable.

## A second search, with latency histograms inside the processes

Single runs in the order given, on dedicated machines, by the method above. Runs in which the host took more than about a tenth of a
CPU are left out, except in the rows that say so. In one whole sitting it took several CPUs, and nearly every variant collapsed.

Where a write's time goes under the uniform load, as p50 / p99 in µs:

| Stage | Healthy | Rebuilding |
|---|---|---|
| At the client | 418 / 1,030 | 623 / 1,740 |
| From its receipt to its commit | 285 / 624 | 448 / 869 |
| One fragment's round trip | 153 / 384 | 235 / 540 |
| Of that, on the disk's timeline | 27 / 129 | 29 / 203 |
| One iteration of a foreground loop, weighted by time | 86 / 262 | 92 / 319 |

The inner rows are medians over short windows, so they omit rare stalls. The disk profile is a small part; the rest is queueing for
CPUs that are 70 to 90% busy.

| Change | Without | With | Kept |
|---|---|---|---|
| A rebuild thread keeps yielding beside a saturated disk. Write p99, ms | Uniform 3.15, skewed 1.97 | 1.84, 1.38 | Yes |
| A lane shares its reads from 16 requests in progress, not 96. Write p99, ms | Uniform 2.62, 1.67, 1.57; skewed 1.51 | Uniform 1.41; skewed 1.84, and 1.15 and 1.03 at 24 and 8 | Yes, on weak evidence |
| Rounds of up to 512 home writes, not 128. Sustained writes/s, thousands | 198, 237; degraded 210 | 251, 267; degraded 249 | Yes |
| The same. Sequential write, GB/s | 3.00, 3.25 | 3.15, 3.09 | |
| 9 foreground and 5 destage threads. Write p99, ms | 2.62, 1.67, 1.57 | 1.67, 25.7, 1.51 | No. The destage has no margin, and the sustained rate falls from 223,000 to 179,000 |
| 10 and 4 | | 302 | No |
| Under overload, helpers compute every batch and send its intent. Sustained, thousands, on a host that took up to 2 CPUs | 219, 205 | 208, 195 | No |
| Helpers, foreground threads among them, send their batches' intents; rounds of 512 | 251, 267 | 268, 277 | No. 5% for twelve more connections on each thread |
| `sendfile` turns of 512 KiB; prefetching a disk's small reads. GB/s and p99 | 0.76, 1.84 | 0.82, 1.77; 0.83, 1.70 | No, within the noise |
| tcmalloc. Sustained, thousands, on the overloaded host | 193 | 124 | No |

The first row was a defect. The test for a neighbour that never yields also matched a saturated disk, more often since the 4 ms slice.
The rebuild thread then kept its CPU for whole slices, for a second at a time. The row was measured with the test disabled; the code
keeps it, and yields every 300 µs in that state.

The third row was a limit that no profile shows: one round was in flight for each disk, so 128 blocks for each round trip of about
2 ms capped the set near 250,000 writes/s with idle helpers. The destage threads are now the limit.

The whole benchmark, three runs each in different sittings, so the hosts differ:

| Measure | Before (`2b91b97`) | After (`4c460d6`) |
|---|---|---|
| Skewed: GB/s; write p99, ms | 0.95, 1.08, 1.20; 2.1, 1.7, 1.4 | 1.00, 1.12, 1.12; 1.5, 1.2, 1.2 |
| Uniform | 0.80, 0.80, 0.82; 12.8, 2.3, 2.2 | 0.83, 0.79, 0.85; 1.5, 1.9, 1.5 |
| Sustained writes/s, thousands; degraded | 225, 258, 284; 206, 227, 236 | 264, 238, 258; 263, 262, 248 |
| Sequential write, GB/s | 2.55, 2.79, 3.01 | 3.27, 2.63, 2.73 |

The larger rounds' gain in the healthy sustained rate does not show here. **`bursts` became worse:** its write p99 was 16, 5.4 and 4.5 ms
before, and 36, 8.9, 24, 37, 73 and 17 ms in two sittings after. The suspects are the earlier sharing of reads and the larger rounds.
An attempt to separate them ran on a host that was too busy: 46 to 66 ms with either, both or neither, in its four calmest runs.
[bursts.md](bursts.md) has the causes.

Bare TCP acknowledgements cost about 0.6 cores. The kernel sends one whenever two messages arrive before an answer. Only reading with
`MSG_PEEK` would avoid it, and that costs a second system call for every message.

## Profiles of the other missed targets

One timer profile of 4 s for each, at `9354259` on a shared machine. Cores, grouped by call stack as socket calls, parity and checksums, other work, and polling:

| Scenario | Result of that run | 8 foreground threads | 6 destage threads | 12 disks |
|---|---|---|---|---|
| `sustained` | 296,000 writes/s | 2.4, 0.3, 2.3, 1.1 | 3.1, 1.0, 1.9, 0.1 | 4.0, 0, 2.2, 5.4 |
| `sequential_write` | 3.73 GB/s | 3.5, 0.8, 2.2, 0.4 | 3.1, 0.9, 1.2, 0.3 | 4.4, 0, 1.6, 6.0 |
| `bulk_writer` | The others' p99 2.1 ms | 4.3, 0.1, 1.8, 1.8 | 2.1, 0.5, 1.3, 1.0 | 4.4, 0, 1.6, 6.0 |

The destage threads are saturated in the first and nearly so in the second, and half of their time is the kernel's TCP. The sequential rate is either
about 2.8 or about 3.7 GB/s, and the slow runs of the benchmark had a growing backlog; why is not known. In `bulk_writer` no group is saturated,
and this profile does not show what makes the p99.

## Not tried

Sending with `vmsplice`, which would save the kernel's zeroing and copying of socket buffers (up to 1.7 cores) but lets an abandoned
write change after its buffer is reused. Fragment headers of 512 bytes. GFNI kernels, which Debian's ISA-L lacks.
[paired-measurements.md](paired-measurements.md) has a third search.
