# A closed connection's write overwrote a newer one behind a proxy

**Closed in 5.0.0 by [attachments](../attachments.md).** The agent replaces HAProxy, and answers a probe only while its client's socket is open (`test_write_in_transit_overwrites_another_host_only_while_its_client_lives`). No connection of a shared volume is closed for a conflict any more. [What remains behind other proxies](late-write-behind-another-proxy.md) is open. The rest of this file describes the deleted rule and its tests.

**Found by** the authors, who documented it as a limit. An independent tester (a model) of the clients showed it with a relay that adds 300 ms.

**Symptom.** A client sent a write through a proxy and closed its socket. The write arrived after a newer, acknowledged one and overwrote it: for a client without a label behind an
undeclared proxy, and between the clients of a shared volume behind HAProxy.

**Cause.** A proxy acknowledges bytes in its client's place. The server waited 60 to 150 ms for the proxy to notice the close, and no time is long enough.

**Fix.** A handshake is the only sign of life that passes a proxy. So a write that overlaps one which another connection started after this connection's handshake closes its connection (C6).
That holds for every client of a single-writer volume, and behind a declared proxy on a shared one. The history of written ranges merges entries when it is full, and so never forgets a write.

**Still open.** These cases have expected failures in `tests/e2e/test_abandoned_connections.py`.

| Case | Why |
|---|---|
| A shared volume behind an undeclared proxy (`test_write_that_a_relay_holds_never_overwrites_a_newer_one[shared]`) | The proxy sends the same bytes and acknowledgements as a direct client whose connections write one block in turn, as those of `nbd-client` and fio do. C6 would disconnect these, and they do not reconnect. |
| Direct connections without a label that write the same blocks of a single-writer volume are closed (`test_direct_connections_that_write_one_block_in_turn_stay_open`). Release 3.0.0 served them. | This is the other side of the same ambiguity. |
| Another client's read precedes the late write (`test_read_of_another_client_fixes_the_outcome_of_a_held_write`) | With C6 for reads, `nbdinfo` or a backup would disconnect a live writer. The late write was never acknowledged, and overwrites no newer one. |

**Why no fix is possible.** In both of these histories, connections A and B finish their handshakes, B writes a block, and A's write of that block arrives after the reply.

1. A and B are two live jobs. A sent its write after B's reply, and sends nothing more until it is answered. The write must run.
2. A is behind a proxy that holds its write. Its client has closed the socket, and went on with B. The write must not run.

The server receives the same bytes, acknowledgements and keepalives, for as long as the proxy does not pass the close on. Only a timer would decide. So each volume serves one of the two: a
single-writer volume refuses the write, and `--shared` is the operator's choice to run it. The same holds if B reads, except that the write is harmless to acknowledged data, so it runs.

**Failed attempt.** With C6 applied to every connection and to reads, live clients failed: fio's jobs on a shared volume or the QEMUs beside them (`test_qemu_and_libnbd_accept_replies_that_began_as_probes`),
and a writer beside a backup (`test_write_needs_no_acknowledgement_beside_a_reader`). NBD has no request from the server to the client, so nothing but a new handshake tells these clients from dead ones behind a proxy.

**Rejected for the third case**, by reasoning only. C6 for reads could apply just to guests that are known to reconnect. But a guest's original connection is what tells it from an
[outdated process on its host](duplicate-guest-overwrites-its-successor.md). Each backup would close it, and so risk acknowledged data to fix the outcome of an unacknowledged write.
A direct writer [no longer has this case](read-precedes-a-direct-late-write.md).

**Rejected for the first case**, by reasoning only. A reused cookie would prove that a reply has arrived, but libnbd never reuses one, and other clients reuse them without waiting.
Comparing payloads finds only a client that repeats the same bytes. A TLS key update is answered only with the client's next request.

**Cost.** Several connections that write the same blocks need a `--shared` volume and a direct path, or must reconnect by themselves. A volume with several connections keeps up to 8,192 ranges.
At first it merged neighbours beyond that, which closed connections whose blocks were only interleaved. The whole blocks of clients without a label now move to bitmaps, one for each
4 MiB and connection, up to about 200 MiB for all volumes. Whole sectors of 512 bytes have bitmaps of their own, because an independent tester (a model) saw fio jobs with interleaved
ranges of 1 KiB closed. Only the rest is merged.
An independent tester (a model) found that a merge also closed the only writer, if an idle connection had kept the history of an earlier one. A merged range now keeps its last connection
apart from the others (`RequestOrderTest.WritesOfEndedConnectionsNeverCloseTheOnlyWriter`). The time for that is not measured.

**Tests.** `test_write_that_a_relay_holds_never_overwrites_a_newer_one`, `test_connections_that_write_interleaved_ranges_stay_open`, and `RequestOrderTest.Acknowledgements*` and `WriteHistoryTest.*` in `tests/unit/admission`.
