# Admission of requests

## Problem

Only payload buffers were limited. Each connection could start 1,024 requests, reads went straight to the disks, and trims cost no
buffer. 8,000 connections with 64 requests each therefore queued 512,000 reads in the engine, which timed out. Clients that stopped reading
held the shared payload memory for a minute, and other volumes' large requests waited for it.

## Design

| Option | Verdict |
|---|---|
| One global queue | Every request would take a lock that all threads share. |
| A fixed depth for each volume | Too low for one busy volume, or too high for 300. |
| **A capacity for each thread, and equal shares above it** | Chosen. A volume waits only for its own requests, so no queue spans volumes. |

Reads and writes have separate capacities, so that writes that wait for the destage do not hold up reads. The capacity for reads grows
while they take under 100 ms and shrinks otherwise. The rate limits moved into the same queue, in front of the order between connections:
a throttled write of a closed connection is now discarded, and each connection holds one waiting request instead of 1,024.

For stalled clients, dropping unsent read replies and reading again later was considered. A reply that has begun must be kept, though, and
32 such clients still hold 1 GiB. Instead each export has 2 MiB whatever the others hold, and a connection that moves nothing for 2 s is closed
if another one waits for its memory.

## Measurements

A 10+2 set of disk processes on 5 CPUs of a machine with a load average of 80, with a Python client, one run each. A light tenant writes
and then reads one block in a loop.

| Load | | Failed requests | Duration | Peak memory | Light tenant's worst pair |
|---|---|---|---|---|---|
| 8,000 connections × 64 reads | 1.0.0 | 102,218 | 7.3 s | 4.5 GiB | 4.0 s |
| | Now | 0 | 15.9 s | 1.4 GiB | 0.8 s |
| 8,000 connections × 64 writes | 1.0.0 | 0 | 7.2 s | not separated | 1.5 s |
| | Now | 0 | 19.0 s | 2.6 GiB | 1.5 s |
| 300 volumes × 16 trims of 32 MiB | 1.0.0 | 0 | 5.4 s | 1.2 GiB | 0.73 s |
| | Now | 0 | 7.5 s | 1.1 GiB | 0.03 s |

The process starts with 1.1 GiB. The bursts take longer now. The likely causes are that 80 connections of one volume take turns request by
request, so that replies are no longer batched, and that their writes overlap in volumes of 8 MiB and need confirmations. The trimmed volumes
were mostly unallocated, and 1.0.0 failed no trim on them.
