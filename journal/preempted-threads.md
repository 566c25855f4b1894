# A preempted thread stalled its lane

## Problem

On a large machine each engine thread is [pinned](cpu-placement.md), so the kernel cannot migrate it. A foreground thread then waited for as long as another task had its CPU, and so did every volume of its lane.
A task that ran for 30 ms once a second raised the p99.9 from 2 to 30 ms. There were two causes:

- **Weight.** The scheduler divides a group's weight among the group's busy CPUs. A service is such a group, through its autogroup or its cgroup, so a single outside thread gets about 96% of a CPU against a controller with 26 busy ones.
- **No migration.** Weights do not apply to real-time threads, and a fair share of half a CPU would still overload a lane.

## Options

The first four were measured on Zen 5 with that task, as write p99; p99.9 in ms. Unchanged code gave 1.3; 31.

| Option | Result | Verdict |
|---|---|---|
| No pinning | 0.9; 4.1, with a maximum of 24 | No. The balancer acts only at ticks, and the stand-in needs the pinning. |
| The foreground threads may also use the rebuild's CPUs | 1.5; 21 | No. The kernel seldom pulls a thread that has just run. |
| The autogroup at nice -20 | 1.0; 3.0 | It has no effect under the cpu cgroup controller, and none against real-time threads. |
| The task inside the controller's own group | 1.2; 2.9 | It shows that the weight is the first cause. |
| `CPUWeight=` in `ecvold@.service` | Not built | An instance of a template is in `system-ecvold.slice`, and a weight counts only among siblings, so it would change nothing. |
| A real-time policy for the polling threads | Not built | They would starve the kernel's per-CPU threads. |
| **`ecvol.slice` at the top level with the weight 10,000** | About the weight of nice -20. Not measured under systemd. | Chosen |
| Heartbeats that the polling loops check | Not built | A thread that was woken onto a taken CPU has no heartbeat, and at a light load no loop polls. |
| **A monitor thread that migrates a waiting thread** | Below | Chosen |

## The monitor

A thread waits for its CPU if its state in `/proc` is `R` and its CPU clock stands still. The monitor checks the foreground threads every 1 ms under load and every 32 ms when idle, and needs no code in their loops.
After 400 µs of waiting, 8 ms for a destage thread or 50 ms for a rebuild thread, it pins the thread to the CPU of a destage or rebuild thread of no higher priority, preferably a sleeping one. `sched_setaffinity` moves a queued thread at once.
A foreground thread returns after 2 ms, and that time doubles up to 1 s while it finds its CPU still taken.

The first version assumed that another CPU is always better. On a machine with a load average of 69, a trace showed foreground threads crowding the disks' CPUs.
So a CPU on which a migrated thread has waited for an outside task now takes no thread for 100 ms.

The second version (`87ec21c7`) checked twice as often, waited for 200 µs, stayed away for 4 ms, and treated rebuild threads like destage threads. A saturated stand-in disk keeps its CPU for 9 ms and more,
so its rebuild thread could move in with a destage thread. On a saturated Zen 3 the backlog then was mostly 240 to 340 MiB, against 130 to 170 without the monitor, on a host whose speed drifted.
The stand-in on Emerald Rapids, overloaded by a rebuild at 215,000 writes/s, in sets of three runs:

| Version | GB/s | Write p50, ms | Write p99, ms |
|---|---|---|---|
| No monitor | 0.54, 0.70, 0.67; 0.48, 0.64, 0.71 | 1.7, 2.2, 29; 0.6, 0.5, 1.1 | 101, 88, 132; 48, 50, 107 |
| Second | 0.47, 0.63, 0.59 | 23, 15, 20 | 206, 143, 214 |
| **Present** | 0.44, 0.55, 0.49; 0.53, 0.71, 0.58 | 8, 1.9, 6.0; 2.9, 1.8, 3.5 | 138, 109, 126; 124, 90, 113 |

These disks had 1 GiB, and the writes waited for journal space. The monitor probably still costs such a set about a tenth of its rebuild rate.

## Results

Emerald Rapids, local drives of 1 GiB, uniform load, under 0.01 CPUs of steal. Each cell has three runs of 2 s, and the outside task ran in the last two. These runs were not in the slice, and used the second version.

| Scenario | Measure | Without the monitor | With it |
|---|---|---|---|
| `rebuild` | p99.9, ms | 1.6, 30, 13 | 2.4, 2.2, 2.5 |
| | Write p99, ms | 0.77, 0.87, 0.82 | 0.74, 0.95, 1.05 |
| | GB/s | 1.85, 2.02, 2.14 | 1.93, 2.18, 2.16 |
| `dominant_volume` | p99.9, ms | 1.7, 22, 27 | 5.1, 1.4, 4.0 |
| | Write p99, ms | 0.75, 0.98, 1.18 | 1.84, 0.67, 1.70 |
| `cpu_gaps` | Write p99, ms | 5.5, 7.0, 5.6 | 4.6, 4.7, 4.3 |
| | The same while healthy | 5.5, 6.8, 7.3 | 4.0, 3.9, 3.7 |
| | GB/s | 1.09, 1.49, 1.58 | 0.64, 1.18, 1.11 |

That version took 0.1 CPUs under the main load. The present one, on later code, gave a write p99 of 4.85, 4.1 and 4.0 ms in `cpu_gaps`, at only 0.93, 0.45 and 0.58 GB/s.
The probable cause of that rate: fewer than a tenth of the requests now meet a gap, so the pacer's baseline hides them, and it blames the rebuild for the tail.

## What remains

- `cpu_gaps` also stops the emulator's threads, each of which serves one lane. Those gaps alone make a p99 of 3.0 ms before any backlog (computed).
- A CPU that the hypervisor withholds looks busy from inside, so its thread is not moved.
- A stall in the first 32 ms after an idle period is noticed only at the next check.
