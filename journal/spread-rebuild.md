# The rebuild of a spread set

## Problem

A controller that decodes a lost member receives k bytes for each rebuilt byte, or 9.1 if one survivor is on its own server. At the peak, on 100 Gbit/s, that computes to 0.5 GB/s.

`scripts/measure-spread-rebuild` runs a 10+2 set on 13 network namespaces, with each link limited by `tc`. The links are slow enough that they, and not the processors, are the limit.
The load is that of the main job, scaled as the link is. It is one set, so the other links lack the traffic of a pod's other sets. Before any change, in one run without TLS:

| Link | Writes/s | Rebuild | The controller's link, received | The busiest other link |
|---|---|---|---|---|
| 1 Gbit/s | 0 | 13.4 MB/s | 99% | 11% |
| 1 Gbit/s | 1,500 | 9.6 MB/s | 94% | 9% |
| 2 Gbit/s | 0 | 27.5 MB/s | 99% | 11% |
| 2 Gbit/s | 3,000 | 18.6 MB/s | 90% | 9% |

So the controller's link is the limit.

## Options

| Option | Bytes on the busiest link for each rebuilt byte | Outcome |
|---|---|---|
| A chain of partial sums through k servers | 1.8 in a prototype | Rejected. It has the speed of its slowest server, and no server sees a whole row. |
| The servers decode whole windows in turn, and return hashes for the parity blocks | 1.8 in a prototype, which was 4.6 times as fast | Rejected. Parity has no checksum, so the controller would trust the decoder's hashes. The servers would need the hash's secret, and NBD a new command. |
| **The servers decode only the data blocks** | 2.4, computed | Chosen. A block that matches its checksum is right, whatever the decoder has read. Parity takes the former path. |

A decoder is an export, `decode/...`, whose reads return the lost member. So neither NBD's client nor its server has changed, and the simulator runs the same class in a quarter of its seeds.
A server opens it only for a client with the key, and reads only other disk servers with that key.

- Each decoder has one connection, on one of the controller's threads. One for each worker computes to 2,600 connections between the servers.
- The controller's own server never decodes, because it shares the link. With it, the gain computes to 3.0 instead of 3.9.
- The window's other rows go to the general window without the fence, because a destage would outdate the decoded ones. So the set must have a spare survivor: a set with one parity, or with two lost members, decodes as before.
- After an error, a wait of 250 ms or a wholly wrong answer, the controller repeats the window itself, and the decoder is suspended for 1 to 64 s. Only the controller's own reads blame a disk.

An independent test ran 57 rebuilds under load while decoders, sources, targets and controllers failed, and found no wrong block and no failed request.

## Result

Both settings of `remote_decoding` ran at the same time, with TLS and at 1 Gbit/s, on a 32-vCPU machine with a load average of 65 to 130. Each cell has the runs in order, in MB/s.

| Load | `false` | `true` | Ratio |
|---|---|---|---|
| None | 12.9, 13.1, 12.9, 13.2 | 42.6, 42.8, 46.1, 40.3 | 3.1 to 3.6 |
| 1,500 writes/s | 4.0, 7.5, 3.2, 4.6 | 16.4, 9.1, 5.4, 6.0 | 1.2 to 4.1 |
| The same, with `latency_goal` scaled to 100 ms | 9.8, 3.3 | 31.3, 5.1 | 3.2 and 1.5 |

The target of three times is met without load. Under load it is met only in the one pair of runs that filled the link, which the controller used to 96% and 82%.
In the other runs the overloaded machine gave the writes a p99 of 10 to 120 ms, and the pacer held the rebuild below the link's rate. So the gain at the default `latency_goal` is not established.
Two further runs with the scaled goal were ended by a timeout before that phase.

Not measured: a quiet machine, links that are faster than the disk servers' threads, and the rebuild of a whole server. There every link is full, and decoders add
a computed 9% of traffic. The prototype lost 12% in that case, and `remote_decoding = false` avoids it.
