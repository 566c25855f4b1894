# Uneven traffic and lost CPU time

**Moving connections between foreground threads was built and removed.** It lowered the skewed load's tail in one quiet pair of runs, and made every disturbed run far worse.
The targets for the skewed load and for lost CPU time are still missed.

## Problem

A volume's lane, and so its foreground thread, never changes. Under Zipf 0.99 over 300 volumes, the hottest volume has about 16% of the requests. With six lanes, its thread gets 30%
of all requests and the others 14% each (computed). In samples of 500 ms on the local bed, that thread was 65 to 93% busy and most others 35 to 60%.
In one profile, socket calls and the NBD server took about 36% of the hot thread, journal records 17% and the volume's write path 15%.

## Options

| Option | Verdict |
|---|---|
| Move a volume to another lane | Not built. Recovery needs a volume's records in one journal, so a move waits for a destage and a checkpoint, or changes the format. The hot spots move every 5 s. |
| Twice as many lanes, which move between threads | Not built. The hot lane still has 23% (computed), and every record is smaller. |
| Another thread encodes and sends the hot lane's records | Not built. The existing path for large writes changes threads twice for each step. |
| Move idle connections, and keep the lanes | Built in `42684e70` and `c2a4090c`, removed in `7b03954a` |

A connection moved if it had no request and was its volume's only one. It took the volume's admission and `RequestOrder` along, and its requests then changed to the lane's thread and back.
A thread gave up one connection in 4 ms to the least busy thread, while it was over 60% busy and 20 points above that one. A connection returned 10 points below those thresholds, one in 40 ms.
The engine did not change. An independent test with 40,209 forced moves under ThreadSanitizer found no race and no wrong answer.

## Measurements

`ecvol-bench run --runs 1 --disk-size 2GiB --healthy 3s --cycles 7s --duration 3s --skip-read-back`, with the variants in turn, in three rounds on a machine with 32 AMD EPYC vCPUs.
The code was a development state of 5.0.0, before destage batches ran on the rebuild threads of local drives. **The host took 1.6 to 4.1 CPUs in every run but one,** so nearly all are runs of an overloaded set.
No run reported a wrong block or a failed request. A dash is a scenario that did not finish within the 90 s of its variant.

| Write p99, ms | Without moves | With moves |
|---|---|---|
| Local bed: steal, CPUs | 0.36, 3.2, 3.4 | 2.1, 1.7, 1.8 |
| Skewed rebuild | 3.9, 319, 461 | 2.2, 4,966, 5,906 |
| Uniform rebuild | 3.3, 377, 654 | 5,369, 11,811, 19,864 |
| `boot_storm` | 6.8, 940, 688 | 16,643, 14,227, 20,401 |
| `cpu_gaps` | 10, 1,242, 1,174 | 15,569, -, - |
| Stand-in: steal, CPUs | 4.0, 3.8, 3.8 | 4.0, 3.5, 2.1 |
| Skewed rebuild | 4,419, 906, 990 | 17,717, 16,643, 15,569 |
| Uniform rebuild | 36, 755, 906 | 17,180, 23,622, 15,020 |
| `cpu_gaps` | 1,174, 923, 1,074 | -, -, - |

Steal is the mean of a variant's scenarios. The first skewed run with moves was probably still quiet, because its healthy p99 was 1.25 ms, against 1.31 without moves.

| The first skewed pair | Without moves | With moves |
|---|---|---|
| Busiest foreground thread; mean of all, % | 98; 74 | 88; 81 |
| Write p50; write p99; p99.9, ms | 0.64; 3.9; 10.5 | 0.57; 2.2; 3.9 |
| Rebuild, GB/s | 0.82 | 0.74 |
| Moves per second | 0 | 185 |

## Why it collapsed

In the collapsed runs one thread was 100% busy, the mean of all fell to between 24 and 69%, and the moves nearly stopped. The following explanation comes from the code.
The connections of each thread were not counted in those runs, and one attempt to reproduce the collapse on a busy machine failed.

1. `EventLoop::get_occupied_duration` advances only at the end of an iteration. A thread that is stalled, or in a long iteration, therefore looks idle. Samples of 0% and of 484% were seen.
2. Every busy thread sends its connections to that one, whose iterations then grow longer.
3. A connection with a backlog is never idle, so it cannot leave. A new connection inherited the volume's thread.

`WorkerSelector` and `SurplusReadSelector` use the same measure. It [now includes](write-latency.md#each-change-by-itself) the current iteration or poll.

A second attempt also needs a bound on the load that a thread accepts, and a return to the lane that does not wait for an idle connection.
It should be measured under `cpu_gaps` first.

## The home writers

The first profile of the local bed, with six lanes and four destage threads, showed two destage threads 80 to 87% busy and two 27%. The first two had all twelve home writers.
Their assignment still counted the lanes as three times the cost of the writers, which dated from before batches could run on any thread. The profile gave about half, and `61a7c873` uses that.

| Uniform rebuild without moves, in the same rounds | Before | After |
|---|---|---|
| Local bed: steal, CPUs | 2.8, 3.1, 3.2 | 0.36, 3.2, 3.4 |
| Busiest destage thread; mean of all, % | 100; 69 to 73 | 97 to 100; 89 to 96 |
| Rebuild, GB/s | 0.055, 0.037, 0.037 | 0.40, 0.15, 0.11 |
| Write p99, ms | 1,141, 6,308, 7,650 | 3.3, 377, 654 |
| Stand-in: steal, CPUs | 3.5, 4.1, 2.1 | 4.0, 3.8, 3.8 |
| Write p99, ms | 688, 1,309, 403 | 36, 755, 906 |

The stand-in shows no difference beyond the noise.

## Lost CPU time

`cpu_gaps` took one CPU, and the target names 1.5. It now takes 1.5 of 26, so its earlier figures do not compare. In the one nearly quiet run its write p99 was 10 ms, and 7.0 ms before the rebuild.
The foreground threads were then 88% busy and the destage threads 93%. Such a thread needs many times a gap's duration to catch up, so the likely cause is the CPU time of a request, and no balance of threads changes that.

## Wrong guesses

- That moving only idle connections is the cautious choice. It keeps every order, but a wrong move then cannot be undone under load.
- That the least busy thread by its own account is the best target. Under steal it may be the one that is not running.
