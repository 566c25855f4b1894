# A killed destination's late first write overwrote the running guest's block

**Closed in 5.0.0 by [attachments](../attachments.md).** A first write closes its connection if another client has written since the handshake, for every kind of client, and the agent repeats no write of a closed client (`test_held_write_of_an_ended_process_never_lands`, `AttachmentTraceTest.LateWriteOfAKilledDestination*`). A destination that has run can still revoke a source that has not written since the destination connected. That source's memory is outdated, so the revocation is right. The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) with QEMU and HAProxy.

**Symptom.** A second process with a guest's label was cut off with its first writes in flight, and killed. The first went on writing. When the network returned, the dead process became the
writer. Behind HAProxy it also overwrote an acknowledged block.

**Cause.** C6 exempted clients with one label, because their fences order them. But nothing fences a later client before its first write.

**Fix.** The exemption no longer applies behind a declared proxy. A direct connection is confirmed by C1.

**Cost.** Behind HAProxy, a destination reconnects once if it writes a block that its source wrote after the destination's handshake.

**The claim.** The late write still made its client the writer, so the running guest was fenced, and a late write to another block was stored. A claim against a writer with the same label is now ordered
like a write to the whole volume. A direct client acknowledges a probe first, which takes one round trip. Behind a declared proxy, the connection is closed if another one has written since its handshake,
so the destination of a busy guest always reconnects once. Without a reconnect delay, that write fails. An independent tester (a model) found that the new connection had lost the knowledge of a predecessor on its host.
It now inherits that (`test_duplicate_stays_refused_when_a_busy_successor_migrates_to_its_host`).

**An undeclared proxy.** A client with a start notification and [QEMU's cookies](outdated-qemu-has-the-name-of-its-successor.md) has the printed settings, and so a reconnect delay. It now reconnects on every route, as behind a declared proxy
(`test_late_first_write_of_a_qemu_*` and `test_qemu_repeats_its_first_write_*` in `tests/e2e/test_writer_processes.py`).

**What remains.**

| Case | Why |
|---|---|
| Behind a declared proxy, the late write fences a source that has not written since the destination's handshake. Nothing is overwritten. | The server receives the same bytes if the write arrives just before the destination is killed, and the source is outdated then. |
| Behind an undeclared proxy, any other client's write still overwrites the newer one (an expected failure). | It has the same bytes and acknowledgements as the first write of a direct destination, which may be unable to reconnect. |

**Tests.** `test_late_first_write_of_a_killed_destination_*` and `test_first_write_of_an_unreachable_direct_destination_fences_nobody` in `tests/e2e/test_writer_fences.py`. The model in `test_writer_model.py` now expects that reconnection behind a proxy.
`tests/e2e/test_writer_known_issues.py` has expected failures for the remaining cases.
