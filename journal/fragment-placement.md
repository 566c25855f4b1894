# Which drives get a record's fragments

**A record's p90 in a rebuild fell by 7 to 15%, and a client's median by 3 to 7%. No gain shows in the client's p99 or in the rebuild's rate.**

## Problem

In a rebuild, [over half of the write p99](write-latency.md#what-stands-in-the-way) was the wait for the slowest fragment's drive, mostly behind a round of home writes.
A record then needs six of eleven drives, and took them by a rule that saves packets on a network, whatever they were doing.

## Method

```
ecvol-bench run --local-drives --scenarios rebuild --distributions uniform --runs 1 --skip-read-back --healthy 3s --cycles 12s --disk-size 3GiB
```

The variants took turns every 47 ms in one controller, through probes that were never merged. So they share the host and the pacer's limit, and cannot show a change of the rate.
A record's latency lasts from its encoding to its last answer. No run had a read-back.

## Options

Three runs on an EPYC guest that rebuilt 0.9 to 1.1 GB/s, with 0.1 to 0.4 CPUs of steal. A cell has the record's latency in the rebuild in each run, in µs.

| The first members are those with | p50 | p90 | p99 |
|---|---|---|---|
| The subset of the current 8 ms, as before | 212, 204, 180 | 360, 335, 327 | 622, 688, 901 |
| The next turn | 212, 204, 188 | 360, 344, 327 | 622, 720, 950 |
| **The fewest outstanding home bytes** | **188, 176, 172** | **311, 286, 294** | 524, 589, 966 |
| The earliest end of their round, at 5 µs for each block | 200, 184, 176 | 335, 311, 303 | 557, 688, 901 |
| The earliest end of all background commands, by the `nvme` profile | 204, 176, 167 | 352, 303, 294 | 573, 720, 819 |
| The same, and a round is submitted at once | 196, 188, 176 | 335, 327, 327 | 557, 671, 1,032 |
| The shortest queue in the emulator, which no product can know | 204, 188, 180 | 368, 327, 319 | 622, 720, 786 |

The chosen rule needs no model of a drive, and its two counters existed. A healthy set gains nothing.
The wrong guess was that the exact queues would give the bound. They did give the shortest wait in a drive, 40 µs at the p90 against 60 for the chosen rule and 70 before. Reading them cost about 5 µs; the rest is not explained.

Two more runs also measured the clients, from the kill of the disk on. The cells have the p50, p90 and p99, in µs:

| | Record: before | After | Client's write: before | After |
|---|---|---|---|---|
| Zen 5 at 2.4 GB/s, beside other processes | 151, 278, 540 | 143, 258, 491 | 319, 589, 1,376 | 311, 573, 1,409 |
| Zen 3 at 0.5 GB/s, with 1.6 CPUs of steal | 208, 466, 1,736 | 184, 417, 1,671 | 688, 1,343, 3,276 | 638, 1,310, 3,211 |

Stalls of the threads set those p99s: the healthy ones were 1.0 and 2.5 ms. Two further runs on Zen 3 had over 6 CPUs of steal, and were overloaded in every variant.

The rule fills the journals unevenly, and admission needs space on k members. So above half of a journal, the emptier member comes first.

The final code and its parent then ran alternately on Zen 3, three times each. The host withheld 1.8 to 5.4 CPUs, so **these runs confirm no gain and exclude no small loss.** Each read all blocks back, and none was wrong.

| | Before | After |
|---|---|---|
| Uniform: GB/s; write p99, ms | 0.55, 0.49, 0.28; 6.6, 37, 11 | 0.66, 0.45, 0.70; 13, 86, 8.7 |
| Skewed | 0.35, 0.29, 0.44; 14, 66, 7.1 | 0.30, 0.36, 0.76; 29, 7.6, 6.0 |
| Sustained writes/s, thousands | 219, 280, 312 | 174, 298, 309 |
| Sequential write, GB/s | 2.6, 3.2, 3.8 | 2.3, 4.0, 3.3 |

## Not kept: other uses of idle threads

The same two runs, each variant with the new rule. A cell has the client's write p50 and p90 in µs, and the windows' writes relative to the first row.

| Variant | Zen 5 | Zen 3 |
|---|---|---|
| Foreground threads [decode while they poll](idle-decoding.md), as they do now | 311, 573; 1 | 638, 1,310; 1 |
| They never decode | 303, 540; 0.94 | 638, 1,245; 1.02 |
| They decode only while four windows wait | 311, 573; 0.99 | 638, 1,310; 0.98 |
| Polling rebuild threads [send replies](task-sharing.md) | 311, 557; 0.93 | 655, 1,245; 1.02 |
| The last two together | 303, 540; 0.97 | 638, 1,212; 1.01 |
| And destage threads send too | 303, 557; 0.98 | 671, 1,277; 1.07 |

None gains over 8%, and a thread that may be preempted would hold up a lane's replies.

## What stands in the way

One timer profile of 38bff1a9 on Zen 5, with disks of 2 GiB, whose checksum table is cached. µs for each write of the healthy set:

| | Total | Polling, sleeping and waking | Sockets | The bed's charge and the ring | The project's code and its libraries |
|---|---|---|---|---|---|
| Foreground, with a third of a read | 52 | About 27 | 12 | 5 | About 9 |
| Destage | 24 | 4 | | 13 | About 7 |

No function of the project has over 0.5 µs outside the polling loop. **So the request's CPU time did not fall, and on Zen 5 it does not limit the rate:** at 2.5 GB/s three of the ten background CPUs were idle.
On the slower EPYC, 3.2 were idle at 0.9 to 1.3 GB/s and a write p99 of 1.1 to 1.6 ms, which is above the pacer's goal. A record took 0.2 ms of the median write's 0.5 to 0.6 there, so the rest is in filling it and in the foreground loops.

- **The replacement gets no journal fragment** while enough others respond. At the middle of a rebuild, its home writes take 9% of its time and the tenants' and the destage's reads 2% (computed).
  Decoding around it would save those 2% for about 7 more commands in a quarter of the writes behind the cursor. Not built.
- **A controller's first rebuild is slower:** 1.1, 2.0 and 1.2 GB/s in three runs, against 2.2 to 2.65 for the later ones. In the second of them, the threads spent 0.37 s in allocating their transfer buffers, nearly all in clearing fresh pages.
  These guests return free pages to their host, which makes that slow. It happens once, so it matters to a rebuild of one second and not to one of an hour.
