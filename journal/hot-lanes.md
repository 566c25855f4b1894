# A hot lane on two threads

## Problem

One thread served a lane's sockets, admission, volumes and journal. Under Zipf 0.99 the hottest lane can have a third of all requests, and on Zen 3 that exceeded its thread: the skewed load had a p99.9 of 46 to 56 ms,
where the uniform one had 3. [Sharing the replies](task-sharing.md) moved only the sends.

## Options

| Option | Verdict |
|---|---|
| Fewer requests in flight for each connection | Rejected. It hides the queue in the socket, and limits reads too. |
| Move a volume to another lane | Not built. Recovery needs a volume's records in one journal, and one hot volume would still have one thread. |
| Move idle connections to other threads | [Built and removed](connection-balance.md) in 5.0.0. Busy threads pushed work to a stalled one, which looked idle, and a connection with a backlog could not return. |
| Run the lane in an event loop of its own, which another thread may take | Built in 9d02b949 and 42c9f9fb |

The connections stay on the owner's thread. The lane's loop has no thread: the owner runs its iterations between its own, so an even load changes no thread. Once it has not been polled for 200 µs more than
an iteration of another foreground thread takes, that thread takes it. Work is pulled for one iteration at a time, so a stalled thread receives none, which was the fault of the earlier attempt.
The engine's ordering is unchanged, because one thread at a time runs the loop.

## Measurements

The available processors were too fast to show the fault, so an unmerged patch made the foreground threads spin for a share of their working time. On Emerald Rapids at half speed, with 40% of the load on one volume,
the p99.9 fell from 1,000 ms to 2.4 to 3.9. Without that patch one volume's rate rose from 286,000 to 351,000 writes/s, and the uniform load's median write by 4 to 10 µs.

## The delay before a takeover

The first delay was 80 µs. On Zen 4 at the real size, where all foreground threads are nearly saturated, that made the uniform load slower than before the change. The suspects were tried in turn in one build,
with `real-size --phases healthy:5s,rebuilding:50s`. These are the ranges of the 10 s intervals with at most 0.11 CPUs of steal:

| Variant | Intervals | Write p50, ms | Write p99, ms | GB/s |
|---|---|---|---|---|
| No loop of its own | 9 | 0.43 to 0.51 | 0.90 to 1.21 | 2.08 to 2.63 |
| Its own loop, which is never taken | 6 | 0.47 to 0.52 | 0.90 to 1.11 | 2.02 to 2.52 |
| 80 µs | 9 | 0.49 to 0.62 | 0.97 to 1.47 | 1.93 to 2.28 |
| 200 µs, and three iterations instead of one | 7 | 0.48 to 0.54 | 0.98 to 1.25, and once 3.5 | 1.98 to 2.44 |

So the separate loop costs little, and needless takeovers cost more. The CPU monitor and the longer interval of the flushes were wrong guesses, although one noisy run of each says little.

The same host then ran 3 s of cycles on disks of 1 GiB, with 35% of added time and without a read-back. A cell has the p99.9 in ms for seeds 1, 2 and 3:

| Variant | Skewed | One volume has 40% |
|---|---|---|
| No loop of its own | 3.3, 2.8, 3.0 | **839, 27, 78** |
| 80 µs | 2.0, 2.1, 2.8 | 4.1, 7.9, 4.6 |
| **200 µs, which was chosen** | 2.4, 2.3, 1.7 | 5.4, 2.7, 3.9 |
| 200 µs and three iterations | 2.6, 3.5, 2.9 | 6.6, 5.4, 8.0 |

## What it broke

[A starved thread disconnected drives](bugs/starved-submitter-disconnects-drives.md), because its requests stay with it when the lane leaves.
