# Transport: event loop, NBD and the disk server

The benchmark leaves about 50 µs of CPU per tenant request, and an unbatched loopback round trip costs about 70 µs in
this virtual machine, most of it in sleeping and waking. So the transport is built to batch and to avoid wake-ups.

All figures are from a shared 32-vCPU KVM guest (AMD EPYC, Linux 7.3) with a load average of 3 to 11. Unless stated, they
come from `tests/disk_server/disk_benchmark.cc`, with three alternating runs of 1 s. None was taken with the engine running.

## Sockets wait in epoll, not in io_uring

The design asked for io_uring throughout. A pending io_uring request holds a reference to its socket, and the kernel
tears a ring down asynchronously, so the sockets of a killed process stay open. Time from SIGKILL until the peer sees the
end of the stream, in a small test program, 7 runs each:

| The killed process waited in | Delay |
|---|---|
| epoll | 0.60-0.70 ms |
| io_uring, multishot poll | 5.2-9.2 ms |
| the same with `DEFER_TASKRUN` | 5.0-8.2 ms |

The write latency that counts starts at the kill of a disk, and a listening socket that lingers would also refuse an
immediate restart. Earlier microbenchmarks had found an io_uring wait no faster than epoll (97 against 94 µs per round
trip). Sockets therefore use edge-triggered epoll and direct system calls, which also suits `sendfile` and TLS. Each loop
keeps a ring for block devices. Submitting all sends of an iteration in one `io_uring_enter` was not built.

A wrong guess: that it does not matter which thread creates the ring. Two tests failed when a blocking `recv` with
`SO_RCVTIMEO` returned early on the thread that had created, and just closed, the rings of the previous test. They pass
unchanged since each loop thread creates its own ring.

## Polling

A loop polls only while most of its recent polls found work, and otherwise probes once in 16 waits. The mean wait time was
rejected as the criterion, without a measurement: a sleeping thread's own wake-up latency inflates it, so the loop would
never return to polling. One 4 KiB FUA write in flight, `nvme` profile, polling client:

| Disk | p50 | p99 | Disk CPU per write |
|---|---|---|---|
| `--poll 30us` (default) | 36, 36, 41 µs | 81, 65, 108 µs | 38, 37, 43 µs |
| `--poll 0` | 151, 147, 151 µs | 225, 221, 294 µs | 72, 68, 72 µs |

Sleeping costs more CPU than polling here, because the request and its timer each wake the thread. The default has not
been tuned on a machine whose cores are all busy, where wake-ups are cheaper and polling displaces other work.

## Completions of a batch are grouped

The profile's timeline spaces the writes of a batch 5 µs apart, so a timer per request breaks the batch into many small
replies. The profile allows late completions, so requests that arrive together complete together. Batches of 32 writes:

| | CPU per write, client + disk | Batch p50 |
|---|---|---|
| A timer per request | 9.8, 9.8, 9.7 µs | 270, 258, 262 µs |
| Grouped within 400 µs (chosen) | 8.3, 6.4, 7.8 µs | 360, 319, 360 µs |

Destage is not latency-sensitive, so it takes the CPU gain. Foreground connections group only within 30 µs.

## Receiving

Small messages are received up to 128 KiB at a time into a per-thread buffer and copied out. After a payload of 64 KiB or
more, only the next header is read ahead, so large payloads go straight to their buffers. A short read counts as an empty
socket, which saves the call that would return `EAGAIN`. An idle connection holds no buffer: 2,000 connections added
7.6 MiB to a process that held both ends.

Tried and removed: `SO_RCVLOWAT` at the rest of a large payload (up to 512 KiB), to wake the receiver once per payload. A
profile had shown about a quarter of the CPU time in sleeping and waking. It saved no CPU and cost throughput, because the
receiver's copy no longer overlaps the sending. 1 MiB reads on two connections:

| | GB/s | CPU per GB, client + disk |
|---|---|---|
| Without (chosen) | 3.47, 3.50, 3.64 | 0.46, 0.46, 0.44 s |
| With | 3.14, 3.20, 3.29 | 0.47, 0.45, 0.44 s |

## A flood of 32 MiB requests

A test program timed the iterations of a server's loop while one connection kept four 32 MiB requests in flight to an
export that does nothing. The p99 iteration took 33-52 µs for writes and 81-114 µs for reads, at 2.7-5.8 GB/s.

A wrong guess: that large buffers should be in transparent huge pages. The first access to a huge page that the hypervisor
has reclaimed stalls the loop. The longest iteration of the first flood was 7.6, 8.0 and 8.0 ms with huge pages, and 0.8,
0.7 and 0.7 ms without. They were removed. Later floods reuse cached buffers; their longest iterations were 0.1-0.9 ms with
and 0.2-2.8 ms without huge pages, which was not separated from preemption by other processes.

## pwrite, not mmap

`pwrite` holds the inode lock of a tmpfs file, so bulk writes are issued in 64 KiB pieces. Beside 6.8 GB/s of bulk writes
without a profile, a 4 KiB write had a p99 of 122 µs against 112 µs alone (one run each), so the lock is not the limit.
With the `nvme` profile and 2.4 GB/s of 256 KiB writes it was 294-360 µs, which includes the wait on the shared timeline.

A mapping would save about 1 µs per small request. It was not built: a killed process unmaps its memory before it closes
its sockets, SIGKILL during a copy would tear at less than 512 bytes, and a full file system would raise SIGBUS.

## Distance from the limit

The limit is a microbenchmark that does nothing but the system calls. CPU of both ends, medians:

| | Limit | Transport |
|---|---|---|
| 4 KiB read in a batch of 1, 16, 64 | 75, 7.2, 4.1 µs | 74, 8.4, 4.4 µs |
| 4 KiB write in a batch of 1, 16, 64 (the transport's with FUA) | 58, 6.7, 4.5 µs | 71, 8.8, 4.9 µs |
| 1 MiB reads, 2 in flight per connection | 0.41 s/GB (with decoding) | 0.42 s/GB |
| 1 MiB reads, 1 in flight, `nvme` profile | | 0.48 s/GB |
| 256 KiB reads, 1 in flight, `nvme` profile | | 0.81 s/GB |

In a profile of batched small requests, the largest items on the disk are the page cache lookup (20%) and the copies (16%);
`malloc` and `free` are about 5%. The largest remaining gap depends on the caller: a bulk request that finds both threads
asleep pays for three wake-ups, so bulk requests should be large and overlap.

## The cost of `ecvol-disk`

Measured on a 32-vCPU AMD EPYC virtual machine with a load average of 3 to 6, over loopback, on a preallocated 1.5 GiB
file in tmpfs. Each figure is the median of three 1 s runs of
`build/release/test_bin/disk_benchmark nbd://HOST:PORT PID --seconds 1 ARGUMENTS`. Writes have FUA. The disk ran with
`--poll 0` in the rows without a profile.

| Profile | Arguments | Result | CPU, client + disk |
|---|---|---|---|
| none | `--poll 0 --write` | p50 86 µs | 32 + 39 µs per request |
| none | `--poll 0 --write --batch 16` | 101,000 requests/s | 3.3 + 5.6 µs per request |
| none | `--poll 0 --write --batch 64` | 215,000 requests/s | 1.4 + 3.5 µs per request |
| none | `--poll 0 --batch 64` | 243,000 requests/s | 1.1 + 3.3 µs per request |
| none | `--poll 0 --class bulk --size 1M --depth 2 --threads 4` | 9.9 GB/s | 0.22 + 0.20 s per GB |
| none | the same with `--write` | 6.2 GB/s | 0.26 + 0.32 s per GB |
| nvme | `--write` | p50 36 µs, p99 81 µs | both ends poll continuously |
| nvme | `--poll 0 --class bulk --size 512K --threads 4 --write` | 3.49 GB/s | 0.26 + 0.39 s per GB |

## The stand-in's rebuild, after the even home write rounds

One profile on Emerald Rapids at 0.8 GB/s had 18.5 of the 26 CPUs at work. A rebuilt GB costs about 3.4 core-seconds: 1.1 to copy ten cold sources out of their sockets, 0.7 in `sendfile`, and 0.4 of arithmetic.
No function of the project had more than 0.4 cores, so the calls and copies were left as they are. The gain came from [the pacer](pacer.md#one-set-of-rules-for-local-and-remote-disks) and the other changes of the write path.

None of these was kept. Each had two or three rebuilds on Zen 3 and one or two on Emerald Rapids, where the host's speed drifted by a third.

| Variant | Result |
|---|---|
| Each disk pinned to one CPU, a change of the bed | About 5% more rate, within the spread |
| Windows of 256 KiB | Up to a fifth more on Emerald Rapids, a tenth less on Zen 3 |
| A time slice of 0.8 or 0.4 ms for the rebuild threads | Unpaced, up to a tenth more. On Zen 3 the tail rose, and the pacer then gave 0.6 to 0.8 GB/s for 0.85. |
| Turns of 100 µs for those threads | A write p99 of 2.2 ms for 1.2 |
| Turns of 64 or 256 KiB; streamed parts of 64 KiB | No gain |
| 450 to 600 µs between journal records | 1.6 to 2.0 ms for 2.0 to 2.7 in one series on Zen 3, and no gain in two others |
| Home write rounds of at most 32 blocks | On Zen 3 the destage fell behind, and the p99 was 50 to 110 ms |

## Why the stand-in does not reach 1.4 times the rate at 0.6 times the p99

A timer profile of 2.5 s on Emerald Rapids at `0818905a`, under the uniform load. It spans rebuilds at 1.1 to 1.2 GB/s and the pause between them. The figures are cores, and polling is estimated from its system calls and their callers.

| Threads | CPU time | Sending, with the peer's TCP | Receiving | Polling | The rest |
|---|---|---|---|---|---|
| 8 foreground | 8.0 | 2.8 | 0.8 | 2.2 | 2.2 |
| 6 destage | 5.5 | 1.2 | 1.0 | 0.9 | 2.4 |
| 12 disks | 9.2 | 3.2 | 1.2 | 2.8 | 2.0 |
| 12 rebuild, on the disks' CPUs | 2.7 | 0.3 | 1.5 | 0.2 | 0.7 |

Socket calls take 12 of the 19 working cores. Of those, 4.0 copy bytes and 0.7 zero new socket buffers. No function of the NBD client or the channel takes more than 0.1, except the destage's copies out of the read-ahead buffer (at most 0.3).

- **The rate.** During a rebuild at 1.3 GB/s the disks' CPUs work for about 9.7 of 12. At 1.8 GB/s that would be 11.6 (computed).
- **The p99.** The target is 0.8 to 0.9 ms there. The healthy set already has 0.62 to 0.74, and the undisturbed intervals of a rebuild have 0.9 to 1.4.
- **Stalls.** The profile also has 10 gaps of 2 to 34 ms in which a CPU took no sample, while the host reported under 0.01 CPUs of steal. Each kill of a disk is followed by an interval with a p99 of 2 to 3 ms, which was not traced.

The only idle time beside the disks' is the foreground's polling, so the next attempt gave some of those CPUs to rebuild threads. It ran on a Zen 3 host with Linux 6.18, where the load alone nearly saturates the set.
The host's speed drifted, and the rows with `87ec21c7` include [a defect of the CPU monitor](preempted-threads.md#the-monitor). Each row has three rebuilds of 2 GiB disks. None was kept.

| Variant | GB/s | Write p99, ms |
|---|---|---|
| 5.0.0 | 0.49, 0.46, 0.34 | 5.2, 5.5, 4.7 |
| `87ec21c7` without the monitor | 0.58, 0.60, 0.36 | 24, 3.0, 5.4 |
| `87ec21c7` | 0.20, 0.18, 0.52 | 277, 839, 9.4 |
| 7 foreground, 5 destage and 14 rebuild threads | 0.19, 0.08, 0.05 | 1,640, 671, 3,090 |
| One background turn in each iteration | 0.48, 0.43, 0.30 | 3.6, 4.6, 29 |
| A time slice of 1.2 ms for the rebuild threads | 0.25, 0.18, 0.37 | 143, 260, 13 |
| 200 µs between journal records | 0.19, 0.30, 0.18 | 124, 16, 264 |
| 450 µs | 0.25, 0.50, 0.23 | 185, 3.4, 25 |
| A floor of 3 GB/s | 0.28, 0.30, 0.18 | 1,410, 587, 688 |

So a division of the threads that might suit a fast host overloads a slow one. A trace of context switches there showed that a rebuild thread keeps a disk's CPU for 79 µs at the median and 296 µs at the 90th percentile, weighted by time.

Against 5.0.0 on the same stand-in disks of 2 GiB: Emerald Rapids, under 0.01 CPUs of steal, two alternating sets of three rebuilds, without a read-back.

| Controller | GB/s | Write p99, ms | Write p50, ms |
|---|---|---|---|
| 5.0.0 | 1.36, 1.59, 1.64; 1.50, 1.68, 1.59 | 3.3, 1.6, 1.4; 3.5, 1.5, 1.3 | 0.40 to 0.44 |
| `0f389a93` | 0.91, 1.55, 1.72; 1.68, 1.82, 1.78 | 3.0, 3.1, 2.6; 3.7, 2.1, 2.3 | 0.39 to 0.41 |

**The median rate is 1.07 times as high, and the p99 is worse.** Its excess comes in episodes of 2 to 5 ms that delay reads and writes alike. They also showed at `0818905a`, before the CPU monitor, and were not traced.

What is left is to send less. The healthy load takes 970,000 packets and 7.4 written bytes for each tenant byte, and four copies of each small journal record are most of the bytes. Records shared between lanes would save about two cores, by an earlier prototype, and need a new journal design.

## The regression of the p99, and the stand-in on Zen 5

The variants were switched between the rebuilds of one controller, on disks of 2 GiB without a read-back. All controllers had the same disks and generator. A cell has medians of the rebuilds, as GB/s at the write p99 in ms.

**The worse p99 of `c84865ff` did not repeat on Zen 3, and its cause on Emerald Rapids remains unknown.** A later regression did show: the [lanes' own loops](hot-lanes.md) with their first takeover delay of 80 µs. The present 200 µs has not been measured on the stand-in.

| Zen 3 with 0.01 CPUs of steal, 4 or 5 rebuilds each | Uniform | Its write p50, ms | Skewed |
|---|---|---|---|
| 5.0.0 | 0.90 at 2.3 | 0.90 | 1.28 at 1.6; 1.22 at 1.7 |
| `c84865ff` | 0.93 at 1.9 | 0.77 | |
| `38bff1a9`, with that delay | 0.92 at 2.3 | 1.04 | 1.24 at 1.4; 1.26 at 1.4 |
| The same without the lanes' loops | 0.95 at 1.7 | 0.66 | |

On Zen 5 with 0.06 CPUs of steal, 5.0.0 had 1.76 at 2.2 (8 rebuilds), and `38bff1a9` then had 1.96 at 2.3 and 2.05 at 1.5 in two equivalent series of 4. At 0.01 CPUs it had 2.28 at 1.3 (10 rebuilds, the worst 0.55 at 3.0), without a run of 5.0.0 beside it.

None of these made a difference beyond that spread, on either processor: two unspaced windows for each thread, the former home write rounds, and no CPU monitor.
Nor did no task sharing on Zen 3. On Zen 5, neither did a wait of 1 ms before a migration, migrations only to the destage's CPUs, or no windows on the foreground threads. Without windows on the destage threads the rate fell by a fifth.
Six windows for each thread, windows of 1 MiB and rebuild threads that never poll ran only at 0.4 CPUs of steal, and showed nothing.

Probes of every wait above 0.5 ms showed what stands in the way on Zen 5:

- **The rate.** An undisturbed rebuild runs at about 2.7 GB/s between its start and its end, and the replacement's timeline allows 3.07. In about one rebuild of ten, disks wait for each other's CPU for hundreds of milliseconds, and the rate falls to 0.85 to 1.6. The bed does not pin them.
- **The p99.** The foreground threads together stall about 70 times in a rebuild of 0.7 s, for 0.8 ms each, which delays about 1% of the requests. The probable cause is the benchmark's own polling of the status, which runs on the set's CPUs. Moving it would be a change of the bed.
