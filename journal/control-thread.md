# Bursts of operations on the control thread

## Problem

The control thread renews the lease, and also runs every operation of clients and operators. A burst ran between two polls, so [it deposed healthy controllers](bugs/agents-that-start-together-depose-the-controller.md).

## Options

| Option | Assessment |
|---|---|
| Make each operation cheap | Necessary, but the next operation that grows with the set brings the fault back. |
| A thread for the lease alone | The heartbeat is the checkpoint, which reads the membership and the journal tails. A lease that outlives a stuck control thread would also keep the standby away. |
| A time limit for the event loop's posted callbacks | Other threads wake the checkpointer through the same queue. |
| A queue at the entry of the control thread | Operations that wait for a takeover or for the lease would resume together behind it. |
| A shared, immutable list of volumes | Open counts and allocations would outdate it all the time. |
| **Time slices after those waits** | One place, through which every operation passes. |

Slices with only a poll between them failed the simulated test: 68 ms without a checkpoint, with a lease of 75 ms. A checkpoint takes several polls, so a full slice is now followed by a pause.

One operation still runs up to its next suspension. The queued updates of attributes are such a step, so a batch has at most 256.

## Measurements

4,096 volumes with two snapshots each, a standby, and 12 CPUs of a shared machine. One run each. The latency is that of the slowest request of one tenant.

| Burst | Before: failovers, latency | Now: failovers, latency | Now: CPU time of the control thread |
|---|---|---|---|
| 300 agents start | 1, 1.1 s | 0, 0.01 s | 1.0 s in 12 s |
| 300 `NBD_OPT_LIST` | 1, 1.6 s | 0, below 0.01 s | 1.4 s |
| 48 lists of volumes, snapshots and statistics | 0 | 0, 0.03 s | 0.7 s |
| 8,000 clients connect and write | 2, 3.8 s; the last write ended after 19.8 s | 0, 0.21 s; after 2.7 s | 1.3 s |
| They reconnect after a failover | Not measured | No further one; after 3.0 s | 2.3 s, with the takeover |

With only the slices and the filters, an overloaded machine kept the lease in all of these. But the 8,000 connections then took 51 s of CPU time and their handshakes timed out, because each update recomputed the totals.
At its connection limit, the NBD server also searched all connections for each new one. It now has a list of the unfinished handshakes.

A sweep still tests every volume, without copying it, and `NBD_OPT_LIST` takes about 5 ms. A full list delays the operations behind it, but no request of an open connection that needs none.
