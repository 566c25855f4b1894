# One connection for each client, and a writer that keeps its volume

Release 5.0.0 replaced these rules by [attachments](attachments.md).

This replaces parts of [abandoned-connections.md](abandoned-connections.md) and [single-writer.md](single-writer.md).

## Problem

A review of 2.0.0 on real processes found these faults with default settings:

- A host that was cut off for 5 s overwrote 48 of 64 acknowledged writes of its successor, because volumes were shared.
- On a single-writer volume the last client to write won, so a pasted `qemu-img convert` fenced a running VM and overwrote its disk.
- Three probes, 20 ms apart, did not find a closed client that was 100 ms from its proxy: 3 of 16 writes were overwritten. With packet loss the
  six probe bytes ran out, and 13 of 64 writers stalled for 60 s.

## The order of connections

| Option | Verdict |
|---|---|
| Longer or adaptive probe rounds | No time is long enough, and every overlapping write pays it. |
| Close an older connection only if its write overlaps a request of a newer one | It spares fio jobs on disjoint ranges. But it needs every range since the connection opened, and any bounded history closes connections at unpredictable times. Not built. |
| **A write on a connection that the client has replaced closes that connection** | Chosen for clients with a label or a PROXY header. It compares two integers. |

A write on an older connection without a label also replaces the client's proxied ones, which covers a client that has one direct and one proxied path.

Such a client's writes no longer wait for reads of other clients. A reader can therefore see the old content and then the late write of another client that has
just died. The guarantee is for the requests of the client that lost the connection, and for a successor from its first write on.

## Who is alive

Probe bytes cannot show that an idle writer is alive, because it has six until its next request. TCP keepalives have no such limit, so every connection gets one each
second, and `TCP_INFO` gives the time of the last answer. A silence of 3 s would be two lost keepalives, which is computed to happen 3.6% of the time at 10% packet loss each way;
5 s makes that 0.13%. The answer must come at least 1 s after the contender's write, because the close of a writer that has just ended may still be on its way.

The first writer of a volume fences nobody, so its writes start at once and only their replies wait for the record. Waiting first would stop the connection for a second
I/O timeout during an outage. The catalog commits all waiting records together: one by one, 87 of 300 first writes failed on disks that take 20 ms.

## Idle clients

QEMU 7.2 reconnects only for a request. After a controller restart, an idle VM is therefore indistinguishable from a dead host.

| Case | Decision |
|---|---|
| Another label writes | It takes the volume after 5 s, unless the volume is protected. A needless `volume evict` costs less than an overwritten disk. |
| The VM migrates, and the source exits without ever connecting | Not fencing the source would let a cut-off host with the same label take the volume back. Ending the fence when the destination disconnects fails if that is idle too. So the fence is provisional: it ends for a connection whose first request reads offset 0, as QEMU does to guess the geometry, also with `-incoming`. Any other write makes it permanent. A replaced guest whose first request after reconnecting is a read of its partition table would pass. |
| Another program on its host opens the plain name and disconnects | The two histories in single-writer.md still look alike. 2.0.0 let both succeed, and now both are refused, because one of them overwrites another volume. |

A client with the writer's label that has never written also looks like the destination of a migration, even if it was cut off before its first write.

## Changes after a second reading

| Rule above | Counterexample | Replacement |
|---|---|---|
| A first read at offset 0 ends a provisional fence | A replaced guest reads its partition table, and then overwrites its successor. | The handshake of a new QEMU equals that of a reconnecting one, and a guest can send any request that QEMU sends at its start, so no rule on that connection is sound. The printed settings add a block node without a device, which connects once for each process. Waiting for the destination's disconnect was rejected, because a successor may also just shut down. |
| An idle writer loses an unprotected volume after 5 s | `qemu-img` overwrites a running VM after a controller restart. | A writer that sent the start notification keeps it. Doing so for every label would make each interrupted `qemu-img` need an eviction. |
| A client with the writer's label is a migration | It was cut off before its first write. | A destination opens the volume after its source, so earlier clients are fenced. Only the order of start notifications is stored, because every open would otherwise take a commit. |
| Reads never order a labelled client's writes | A successor reads a block, and the late write changes it afterwards. | A write that arrives after a read is either live or late, and only a round trip tells which. So it waits for one where there is a sign of a loss: silence, a request in transit, or a reader with its label. |
| A declared proxy's acknowledgement confirms its client | A dead client's write follows that of another client of a shared volume. | The timed steps apply again between different clients. |

## A server that loses power

A request that TCP has acknowledged is never sent again, so only a keepalive finds the restarted server. Debian 12's QEMU has `keep-alive=on` and no option
for the interval. HAProxy has one, and a direct client needs the host's sysctl values, which are now shipped. A restarted server could
instead provoke a reset, as CTDB's tickle acknowledgements do. That needs a durable record of every connection's ports, and was not built.
