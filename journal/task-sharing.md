# Idle foreground threads send the replies of busy ones

## Problem

The skewed load had stalls of 25 to 60 ms without a known cause, and a write p99 well above that of the uniform load.
The [stage probes](write-latency.md#method) now also printed the slowest write of each episode above 3 ms.

**The stalls are the saturation of the hottest lane's thread.** In two runs on EPYC, 15 of the 16 longest episodes were on the thread of the hottest volume.
The slowest writes spent 20 to 53 ms in the lane's queue, and 1 to 2 ms in each stage that lasts one part of a loop iteration. No drive, fence or journal space was involved.

That thread gets about 54,000 of the 200,000 requests per second. An iteration has a fixed cost, for one record and the hot connection's system calls, and a cost for each request.
Its duration is the fixed cost divided by the share of time that the requests leave, so it grows from 0.3 to 3 ms when a rebuild makes each request a tenth slower.
An iteration appends one record of at most 128 blocks. From about 3 ms on, more writes arrive than that, and the queue grows until the client's limit.

The largest cost is the replies. A `sendmsg` takes about 6 µs on Intel and 11 µs on EPYC, because over loopback it also runs the client's receive path.
The hot thread's 36 other volumes need one for almost every request. Meanwhile the other threads poll for a third of their time.

## Options

| Option | Verdict |
|---|---|
| Move connections by measured load | [Built earlier and removed](connection-balance.md): a stalled thread attracted the load |
| Move volumes between lanes | Not built. A move waits for a destage and a checkpoint. |
| Send asynchronously on another thread | Not built. Every state of a connection would have to allow for a send in progress. |
| **Fork and join within one iteration, with work stealing** | Chosen |

After its batch handlers, a loop offers its connections' sends to the group, submits its disk commands, runs the sends that nobody has taken, and waits for the others.
A thread takes one send at a time, and only between two polls that found nothing. So nothing is measured or moved, and a stalled thread takes nothing.
The owner runs no other code of the connections meanwhile, so they need no lock. With TLS, the send includes the encryption.

The cost: if a thread loses its CPU in the middle of another's send, both stall. `cpu_gaps` shows no loss from that.

## Measurements

The method and the machines are those of [the write latency](write-latency.md#method), with disks of 2 GiB and variants that took turns every 100 to 600 ms. A p99 repeats only within about 15%.
Unless stated, the code is cd0e5467 with the variants. EPYC had up to 0.23 CPUs of steal, and Intel at most 0.02.

| Write p50; p99, µs | Without | Offered after the submission | **Offered before it** |
|---|---|---|---|
| EPYC, skewed, healthy | 331; 1,082 | 308; 918 | 285; 664 |
| EPYC, skewed, in a rebuild | 500; 3,287 | 460; 1,718 | 462; 1,998 |
| EPYC, uniform, healthy | 422; 895 | 400; 786 | 394; 783 |
| EPYC, uniform, in a rebuild | 604; 1,850 | 545; 1,704 | 538; 2,141 |
| EPYC, `cpu_gaps`, healthy | 470; 6,968 | 436; 6,449 | 438; 5,734 |
| EPYC, `cpu_gaps`, in a rebuild | 641; 8,567 | 609; 7,402 | 595; 8,792 |
| EPYC, `boot_storm`, in a rebuild | 1,963; 4,561 | | 1,922; 4,863 |
| Intel, skewed, in a rebuild | 351; 1,238 | 332; 945 | |
| The same, second series | 351; 1,174 | 339; 935 | 327; 946 |
| The same with the [even home writes](home-write-rounds.md), at 2.46 GB/s | 311; 1,006 | | 289; 794 |
| Intel, uniform, in a rebuild | 393; 949 | 378; 888 | |
| The same, second series | 362; 926 | 358; 892 | 369; 855 |

Offering only four or more sends gave half of the gain under the skewed load (341; 1,086 µs on Intel). In a boot storm no thread is idle, so nothing changes.
One host had 7 to 12 CPUs of steal. Every variant was overloaded there, and sharing changed the p99 by less than a tenth, or lowered it.

## Bursts

A burst gives the hottest thread about 108,000 requests per second, which is close to its capacity. So the p99 of `bursts` follows the host's speed more than any variant:

| Write p99 of `bursts`, ms: healthy; in a rebuild | Without sharing | With it |
|---|---|---|
| EPYC | 61; 9.4 | 11; 9.5 |
| Intel, second series | 3.3; 22 | 13; 4.3 |
| Intel, third series | 8.7; 5.9 | 1.8; 4.8 |

In the first series on Intel, every variant had 45 to 90 ms. **The target of twice the healthy p99 is not met reliably.**
In a profile of the hottest thread in that series, the sockets had 12% of the samples. The largest other entries were first accesses to memory: the two copies of a payload, and the coroutine frames of a deep queue.

## The other changes, each by itself

| Change | Result | Kept |
|---|---|---|
| A payload of one block is received into a `Block`, which the cache keeps. That saves one of its copies. | Busy time for each request, healthy: 20.4 to 20.0, 17.0 to 16.3 and, in bursts, 9.4 to 8.9 µs on Intel; 30.7 to 30.0 and, in bursts, unchanged on EPYC. In rebuilds the difference was between -0.6 and +0.5 µs. | Yes |
| Up to four records in an iteration | The backlog moves from the lane's queue to the socket. The p99 was lower in about half of the series. | No |
| Idle threads also make the first `recvmsg` of each ready socket | On Intel, the p90 of `bursts` was 5 to 9% lower, the skewed p99 unchanged (798 and 799 µs), and a healthy request 0.3 µs more expensive | No |
| A frame cache of 2,048 frames of up to 4 KiB, with or without a prefetch of the next one | At most 0.4 µs on Intel, and nothing on EPYC | No |
| Sharing the encoding of large records | Not built: parity and hashes are 6% of the hottest thread | |

## Other loads

0660d5c8, before both changes, and 3a6e8753 ran alternately on a quiet EPYC, without probes and with disks of 1 GiB. Other changes lie between the two commits.

| | Local drives: before | After | Stand-in: before | After |
|---|---|---|---|---|
| Write p50 at queue depth 1, µs | 68, 68, 70 | 66, 72, 64 | 98, 96, 98 | **104, 102, 100** |
| One volume, 1,000 writes/s | 188, 199, 207 | 211, 213, 203 | 142, 150, 141 | 141, 142, 153 |
| Write p99 beside a bulk writer, ms | 1.57, 1.54, 1.87 | 1.28, 1.41, 1.03 | 2.7, 3.0, 2.7 | 2.7, 2.8, 2.4 |

**The stand-in became 4 µs slower at queue depth 1, and the cause was not traced.** A single reply without a disk command is never offered to another thread.

## Wrong guesses

- That the stalls were TCP's delayed acknowledgements, because they last about 40 ms. The probes put them in the lane's queue.
- That the limit of one record in an iteration caused them. It only decides where the backlog waits.

## What remains

- **A volume still belongs to one thread,** which caps the skewed load. On EPYC that thread is 93% busy before a rebuild begins.
- A request keeps its own thread busy for 17 to 21 µs on Intel and 25 to 31 on EPYC, without the sends that others take. Sharing moves that work and does not remove it.
  On EPYC, `sendmsg` is 29% of the foreground threads' time, `recvmsg` 9% and the bed's charge for each command 8%. No function of the project has 3%.
- `cpu_gaps` has a write p99 of 5.6 ms on Intel, with or without sharing. Such a write has waited 2.7 ms for the gap to end, and then for its thread's backlog.
