# The CPU cost of the write path

## Budget

The set has 26 cores. A rebuild at 2.2 GB/s needs about 12 of them for its socket transfers, which leaves 65 µs for each of the
200,000 requests per second.

| For one uniform 4 KiB write | Count | Planned CPU, both ends |
|---|---|---|
| NBD request and reply | 2 system calls | 10 µs |
| Data journal | 3 block writes; 0.4 messages and wake-ups | 15 µs |
| Destage reads | 3, in batches of 24 | 15 µs |
| Intent | 2.5 block writes | 5 µs |
| Home writes | 3, in batches of 24 | 15 µs |
| Disk timelines | 3.3 µs of reads and 21 µs of writes, over twelve disks | |
| Copies of a block | about 37 | |

| For one rebuilt GB | Planned | Measured |
|---|---|---|
| 11 GB read with `sendfile`, 1 GB written; 11,400 requests | 5.5 core-seconds | 6.8 |
| Disk timelines | 154 ms on each survivor, 286 ms on the replacement | |

**The write path costs 100 µs per request, not 65.** The healthy reference load takes 21 of the 26 cores: foreground 6.0,
destage 5.0, and in the disks 3.5 for foreground and 4.0 for destage requests, besides interrupts. That is why the rebuild under
load misses its target by a factor of five, and why latency is that of a saturated machine.

## Where it goes

Timer-based profiles (the machine has no performance counters), taken while other work shared the machine:

| Thread | User | `sendmsg` | `recvmsg` | Sleeping and waking |
|---|---|---|---|---|
| Foreground | 42% | 30% | 12% | 15% (partly inside `sendmsg`) |
| Destage | 63% | 25% | 6% | 4% |
| Disk, destage | 56% | 18% | 16% | 10% |
| Disk, foreground | 32% | 16% | 8% | 35% |

No function of the project exceeds 5%. Parity and checksums are 10% of the destage. The largest user entries are the first
instructions after a copy into a cold block, and each of the 37 copies costs about 2 µs once all cores are busy. The best
explanation is that the machine is bound by its memory system and its shared cores: with one hot volume on an otherwise idle
machine, the same code takes 8 µs per write in the foreground thread, against 22 µs at full load. This was not proven with
counters.

## Changes

Single runs with 2 GiB disks on an otherwise idle 32-vCPU virtual machine whose host was not idle. Repeats differ by about 15%, and
by far more in latency near saturation. Changes in one row were measured only together, so their separate gains are unknown.

| Change | Sustained writes/s | Healthy write p50 at 150,000/s |
|---|---|---|
| Baseline | 106,000 | 4,700 ms (load not held) |
| mimalloc (`5b7789c`), disks mapped in huge pages (`4e382b2`), reference counts in their own cache lines, later hedges, larger segments | 139,000 | 22 ms |
| Non-temporal stores in the disks, parity on the intent's thread, 7 + 7 threads, group commit 200 µs | 169,000 | 2.0 ms |
| No shared counters or locks per block (`74e6a35`), record width from its size (`cf07319`), 8 + 8 threads | 209,000 | 1.7 to 3.8 ms |
| Two batches in flight (`9abb70b`), group commit 600 µs, no polling when preempted | 218,000 | 3.6 ms |
| No held buffers in the disks (`b408e4e`), 400 µs time slices, 100 ms destage delay | 223,000 | 2.1 ms |

Settings tried by themselves:

| Setting | Result | Kept |
|---|---|---|
| Mirror up to 16 blocks, else 8 + 2 fragments; up to 40; width from the square root of the size | Healthy p50 2.0 to 3.2 ms; 1.6 to 3.0 ms; 1.7 to 3.8 ms. Bytes written per tenant byte: 7.9, 8.3 to 8.8, 7.2 to 8.1 | Square root, for its bytes |
| Group commit delay 200, 400, 800 µs (rebuild at 0.6 GB/s) | Write p99 39 to 670, 250 to 460, 15 ms | 600 µs. It applies only while a record is in flight, so queue depth 1 is unaffected |
| Mirrors on all members in turn; on one group of three; on two groups | Healthy p50 3.0, 2.1, 1.6 ms. With one group, p99 in a rebuild was 319 ms against 32 and 80 | Two groups |
| Destage batch of 48 rows against 128 | 185,000 against 169,000 writes/s; later 64, 96 and 192 were equal | 96 |
| Destage delay 250 ms with 1 GiB of dirty data | 246,000 writes/s, because a small test set merges rows | No: real disks would not merge |
| tcmalloc; huge pages for the heap | 19.7 and 20.5 cores against 19.9 | No |
| Foreground and background threads on separate CPUs | Write p99 17 to 620 ms in a rebuild, healthy p50 4.4 ms against 3.2 | As a setting, off |
| Background threads at `SCHED_IDLE` | The destage starves: p99 1.1 to 2.1 s | As a setting, off |
| Background threads at nice 3 and 7 | Better for the skewed load, and p99 0.9 to 1.1 s for the uniform one | No |
| Time slices of 100 to 500 µs | Healthy p50 1.5 ms against 1.9 to 3.6 | 400 µs |

## Wrong guesses

- That hedging after 2 ms is free. Under overload it turned one read into ten, which made more reads late.
- That the first profiles showed allocator and list costs. They were stalls on the preceding copy, and `perf report` had also
  merged the threads.
- That the skewed load's p99 of 250 to 900 ms came from a saturated lane. Moving its reads to other threads (`92355f2`) changed
  nothing measurable. Reads and writes had the same latency, which points at the socket: the hottest connection got 21 requests
  per loop iteration. With 128 (`8a2595c`) the p99 fell to 12 to 19 ms.
- That a paused disk stalled writes for a second because of placement. The journal's retry loop had missed a wake-up (`ae82174`).

## What followed

`cpu-placement.md` continues from here. It found the cause, which this page guessed wrongly: not memory bandwidth, but cache
misses and wake-ups. On local NVMe,
DMA replaces all socket copies and the disks' 8 cores, but no such machine was measured.
