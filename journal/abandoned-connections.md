# Writes of abandoned connections

C1 and C2 remain. Release 5.0.0 replaced the rules for proxies and labels by [attachments](attachments.md).

[one-connection-and-live-writers.md](one-connection-and-live-writers.md) has since replaced the rule for declared proxies,
and [bugs/late-write-behind-a-proxy.md](bugs/late-write-behind-a-proxy.md) that for overlapping writes.

## Problem

A client closes a stalled socket, reconnects and writes the block again. The kernel still delivers the closed socket's data,
and the old write overwrote the acknowledged one. The server discarded unstarted requests when it saw the end of a connection,
but the end arrives after the data. A second form needs no network: a write is running on slow disks, its connection is lost,
and two reads on a new connection return the old and then the new content.

NBD has no session, so a replacement looks like one more connection of the same client, and it has no ping.

## Options

| Option | Verdict |
|---|---|
| A new connection closes the older ones | It breaks clients with several connections, and two that reconnect close each other for ever. |
| Close an older connection whose write overlaps a request of a newer one | It disconnects fio and `nbd-client` whenever two of their connections touch one block. |
| Probe all older connections when one opens, and hold the new one until they answer | A dead host delays every new connection. It also misses a client that repeats a request on a connection that was already open, as Linux's driver does. |
| Infer life from reused cookies | Only some clients reuse them. |
| **Confirm the writer's own connection, and only when its write overlaps another's request** | Chosen. Only the doubtful write waits. |

A closed socket answers new data with a reset. So if TCP acknowledges a byte that was sent after a request started, the client
had not abandoned this connection when it sent that request, and either order is correct. Replies provide such bytes for free
(`SIOCOUTQ`). When none is due, the server sends the first bytes of the next reply early. Six bytes are the same in every reply,
if a session with structured replies gets a structured one next. QEMU 7.2 and libnbd accept that for writes too.

Linux delays the acknowledgement of one small packet by up to 40 ms, and acknowledges two as soon as the application has read
them, so a probe is two packets of one byte. A write reserves its range while it is being confirmed: otherwise a stream of
overlapping requests would void every confirmation.

## Proxies

HAProxy acknowledges bytes itself. The first design sent three probes, 20 ms apart, once for each newer connection: the first makes
the closed client reset HAProxy, the second fails in HAProxy, and the third is reset by it. That passed with a large socket buffer and
**lost writes with a small one**: HAProxy 2.6 keeps its server socket open until it has flushed what it holds, and a server that holds a
write back has stopped reading. The third probe now waits until the input, which is buffered meanwhile, has twice been seen to end at a
request boundary.

This part rests on time and is no proof. At first it was not applied between connections that both existed already. For those,
`option nolinger` made HAProxy reset the server as soon as it read the client's close. But HAProxy does not read while its server socket is
full, and a late write then still overwrote its repetition on a connection that was already open (reproduced with a socket buffer of 16 KiB).

| Option | Verdict |
|---|---|
| A setting of HAProxy that notices the close | The client's FIN is behind data that HAProxy has no room for, so it is never sent. |
| `tcp-ut`, to end a blocked session | It misses a slow link, and ends the sessions that the admission holds back. |
| Three probes only if a backlog is visible | The backlog shows after the write that it follows. |
| Three probes for a write that equals an earlier one | It protects only a client that repeats the same bytes. |
| Three probes for every overlap, on every connection | Direct clients would pay the cost below for nothing. |
| **The same, on connections that begin with a PROXY header** | Chosen. The shipped configuration sends it, and the server needs no setting. |

A proxy that does not announce itself sends the bytes and the acknowledgements that a live client would send. So no server can protect it
without treating every client as a proxy, and none at all can if the proxy may take any time to notice a close.

These are 4 KiB random writes by fio through HAProxy, one run of 3 s each, at a load average of 77 on 32 CPUs:

| Connections × depth; range | Without the header: writes/s; p50 | With it |
|---|---|---|
| 1 × 64; 512 MiB | 5,500; 11 ms | 6,900; 7.1 ms |
| 4 × 16; 512 MiB | 6,400; 9.4 ms | 4,700; 6.7 ms |
| 4 × 16; 4 MiB | 6,200; 9.0 ms | 370; 127 ms |
| 2 × 1; 8 KiB | 415; 4.0 ms | 13; 152 ms |

QEMU has one connection and pays nothing. The history grew from 1,024 to 8,192 requests, so that it covers one confirmation.

When HAProxy itself closes its sessions, it resets the server's socket (`SO_LINGER`), so a slow socket alone did not reproduce anything. A
queue in the network did. The history recorder ran behind HAProxy across a veth pair with a token bucket, while all sessions were closed 50 times:

| Link; queue; largest write | 1.0.0 | Now |
|---|---|---|
| 200 Mbit/s; 150 kB; 1 MiB | Reads saw old and then new content | No violation in 15,537 writes |
| 1 Gbit/s; 4 MB; 8 MiB | The same, and torn writes | No violation in 55,002 writes |

Neither run of 1.0.0 lost an acknowledged write. That was reproduced through HAProxy only with the client closing.

## Cost

A volume with one connection keeps a list of its running writes and nothing else. These are 4 KiB random writes by fio on a 4+2 set, one
run of 3 s each, at a load average of 85 on 32 CPUs, so only large differences count. The new program also has checksums.

| Connections × depth; range | 1.0.0: writes/s; p50 | Now |
|---|---|---|
| 1 × 64; 1 GiB | 24,900; 2.0 ms | 25,400; 1.9 ms |
| 4 × 16; 1 GiB | 28,800; 1.9 ms | 24,500; 2.2 ms |
| 4 × 16; 4 MiB | 48,900; 1.2 ms | 26,700; 2.1 ms |
| 2 × 1; 8 KiB | 7,600; 0.22 ms | 7,300; 0.22 ms |

Several deep connections on a very small range pay, because a connection is not read while its write is being confirmed.

The kernel reports no event for an acknowledgement, so it is polled. The first intervals, 20 µs growing to 5 ms, let 8,000 connections with
overlapping writes take 42 s for 512,000 writes. With 100 µs doubling to 20 ms they took 19 s.
