# The rebuild cursor and its windows

## Problem

A rebuild must not lose a write that races with it, must not delay tenants, and must resume after a crash of the controller
or of the replacement. A replacement may also come back as an older copy of itself.

## When a row becomes valid

| Option | Problem |
|---|---|
| When the window is flushed | The disk may return as a copy from its last checkpoint. The cursor would have to move back, or the windows since then become dirty rows |
| As a set of finished windows, in any order | A second kind of validity besides the cursor, in every reader |
| **When the disk has confirmed a checkpoint after the write, in window order** | The fence stays for up to one checkpoint interval: about 44 MB of the member at 2.2 GB/s |

The last one needs no undo: the cursor in memory never moves back, and a checkpoint only copies it. Measured progress lost at a
controller crash: 24 ms.

## A fence that makes destage skip, or block

A batch holds about 100 unrelated rows. If it waited for one fenced row it would hold the others for a checkpoint interval, and
they would hold up the next windows. So destage skips fenced rows and takes them again after 10 ms. Tenants wait for neither, because they wait only for the journal.

Commit `b0d6585` has the other side behind `engine.blocking_fence`: a batch locks all its rows and waits for the earlier fences.
It passed 6,000 simulator seeds. Of 3,000 more on an earlier base, seed 2157 had a needless takeover after a connection reset that was
noticed late, apparently unrelated to the fence. Three runs in turn under the uniform load, on a host that took up to 3 CPUs:

| Fence | Rebuild, GB/s | Write p99, ms | Rise of the backlog, MiB |
|---|---|---|---|
| Skip (chosen) | 0.28, 0.45, 0.65 | 111, 5.1, 3.0 | 312, 133, 42 |
| Block | 0.28, 0.29, 0.29 | 1,208, 3.5, 4.1 | 264, 220, 211 |

The first run of each lost the most CPU time to the host. With blocking the destage always falls behind, and the rebuild gives way.

## One walker for each replacement

Two replacements read the survivors twice. A shared walker would have to choose between the cursors; separate ones make "a second
failure never resets the first" true by construction.

## Speed

All figures are single runs of `idle_rebuild` (10+2, 2 GiB disks, eleven sources with verification) on an otherwise idle
32-vCPU virtual machine. Repeats differ by about 15%.

| Change | GB/s | Controller + disk cores |
|---|---|---|
| Baseline: 512 KiB windows, stored and then decoded, 8 threads | 1.26 | 6.8 + 5.1 |
| Huge pages for disks and window buffers, mimalloc | 1.29 | 6.7 + 4.6 |
| Decode while the reads arrive (`1ea9f1b`) | 1.78 | 6.4 + 5.4 |
| 1 MiB windows | 1.98 | 6.9 + 5.0 |
| 12 threads (chosen) | 2.45 | 10.0 + 6.6 |
| 16 threads, and 3 bulk threads in each disk | 2.59 | 12.0 + 7.6 |

| Window on one member (data in the window) | Stored, then decoded | Decoded on arrival |
|---|---|---|
| 64 KiB (640 KiB) | 0.79 | |
| 128 KiB (1.25 MiB) | 1.10 | |
| 256 KiB (2.5 MiB) | 1.53, with 12 threads | 1.68 |
| 512 KiB (5 MiB) | 1.29 | 1.78 |
| 1 MiB (10 MiB) | 1.39 | 1.98 |

Wrong guesses: that huge pages would matter (2%), and that small windows would win by staying in the cache. They lose to their
wake-ups, about 50 µs at each end of a request. Adding each part of a large answer to the target and the syndromes gets both:
large requests and a working set of 2 MiB.

Under 30,000 writes/s, 1 MiB windows gave 1.02 GB/s at a write p99 of 3.7 ms, and 256 KiB windows with a shorter group commit
1.29 GB/s at 3.6 ms and 2.6 more cores. At the reference load CPU is the limit, so the cheaper window is the default.

## A fixed rate or an adaptive pacer

The same single runs, under the uniform load. A floor above what the pacer would choose is a fixed rate.

| Writes/s | Pacer | GB/s | Write p99 |
|---|---|---|---|
| 30,000 | adaptive | 1.02 | 3.7 ms (healthy: 2.4) |
| 75,000 | adaptive | 0.29 | 3.9 ms (healthy: 1.7) |
| 150,000 | adaptive, floor 0.2 GB/s | 0.22 | 19 ms (healthy: 7.3) |
| 150,000 | floor 0.4 GB/s, 4 GiB disks | 0.41 | 10.5 ms (healthy: 6.2) |
| 150,000 | floor 0.6 GB/s | 0.59 | 189 ms (healthy: 11) |
| 150,000 | floor 2 GB/s, rebuild threads at `SCHED_IDLE` | 0.22 | 1,023 ms |

At the reference load this machine has no slack, so the pacer sits at its floor. The default floor was then 0.4 GB/s (`cpu-placement.md` doubles it): the highest of
these that the destage kept up with. **That was a wrong guess from one cycle.** Over 60 s of cycles the uniform load fills the
cache and the write p99 is 1.5 to 5.1 s. A floor of 0.2 GB/s over 25 s gave 17, 3.3 and 2.0 s, on a host that was stealing CPU
time, so it is no cure: the degraded set's extra reads exceed what is left by themselves. The floor stayed, because it halves the
time spent degraded.

The pacer compares with 1.5 times the p99 that it saw without a rebuild, if that is above
the goal. It cannot tell the cost of degraded reads from its own, so it is too timid at 75,000 writes/s.
