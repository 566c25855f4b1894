# Telling a slow disk from a backlog

## The problem

Under TSan, 24 volumes trimmed 1.5 GiB at once on a healthy 4+2 set. Two members were left out as too slow within 60 ms of
each other, and the set had no redundancy for several seconds.

The rule was that a member is left out when its oldest unsettled home write is 1.5 s old while k others are below 0.5 s.
That age includes the queue in the controller. Under overload the journal admits writes until it is full, so the whole backlog
gathers at the slowest writer, however small its disadvantage is. The simulator reproduced two cases (`EvictionTest`): a writer's thread
that runs for 30 µs in every 5 ms (2 evictions), and a disk that is half as fast as the others (1 eviction).

## Options

| Option | Result |
|---|---|
| Subtract the thread's pauses from the age | This was the rule. It sees only gaps of more than 312 ms, and no queue. |
| Compare the latency of the checkpoints, which one thread writes to all disks | Not built. It misses a disk that is slow only in its stripe area. |
| Compare the duration of a round of writes | Not built. A round grows with the queue, from 32 to 512 blocks. |
| Compare the time that each writer waited for its disk in the last second | The disk at half speed was still evicted, because the others had finished the same work earlier. |
| The same over twice the age of the oldest write | Chosen. Neither case evicts, and a disk at a tenth of the speed is evicted. |

The wait is sampled in intervals of 25 ms. An interval counts only if one request spans it, and the time in which the thread was busy
or its timer was late is subtracted. A saturated thread therefore reports no wait. If its disk is slow too, the load falls, the
thread becomes idle, and the wait shows.

## Requests that wait for a starved thread

Only a pause of all threads postponed a request's deadline. With the control thread stopped for three I/O timeouts, 315 of 400
requests failed, and with a destage thread about 125. Tracking which thread a request waits for would touch every wait. Instead the longest pause of any
thread postpones every deadline, unless more than p members are lost, when the error must come in time.

## The late replies of the fault campaign

One campaign under TSan answered four writes after 5.45 s, while eight tests shared 32 CPUs with controllers of 32 threads each. Its
history was not kept, so the cause is inferred from the same seed with different shares of the CPUs:

| CPUs for each campaign | Longest reply |
|---|---|
| 4 of its own | 0.6 s |
| 2 of its own | 1.1 s |
| 8 shared by 4 campaigns, beside compilers | 1.4 to 2.8 s |
| 10 shared by 6 campaigns, beside compilers | 2.1 to 3.6 s |

The failed run took as long as those of the last two rows. Their late replies were mostly large requests and the small ones behind them.
Two guesses were wrong. The controllers did not pin their threads to the same CPUs, because a local cluster turns pinning off. The cooperative
threads did not delay large writes either: 8 MiB took 0.2 s with and without two busy processes on each CPU. Each test worker now has its own CPUs.
