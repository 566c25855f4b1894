# A killed destination's late first write overwrote the running guest's block

**Found by** an independent tester (a model) with QEMU and HAProxy.

**Symptom.** A second process with a guest's label was cut off with its first writes in flight, and killed. The first went on writing. When the network returned, the dead process became the
writer. Behind HAProxy it also overwrote an acknowledged block.

**Cause.** C6 exempted clients with one label, because their fences order them. But nothing fences a later client before its first write.

**Fix.** The exemption no longer applies behind a declared proxy. A direct connection is confirmed by C1.

**Cost.** Behind HAProxy, a destination reconnects once if it writes a block that its source wrote after the destination's handshake. It then lacks the original connection by which
[a duplicate on its host](duplicate-guest-overwrites-its-successor.md) is noticed.

**What remains.** Both cases have expected failures.

| Case | Why |
|---|---|
| The late write still claims the volume, so the running guest is fenced until `volume readmit`. A late write to a block that the guest has not written since is stored. | The claim precedes the ordering. Closing every destination whose source has written since its handshake would fail each migration of a guest that does not reconnect. Ordering the write before its claim was not tried. |
| Behind an undeclared proxy, the write still overwrites the newer one. | It has the same bytes as the first write of a direct destination. |

**Tests.** `test_late_first_write_of_a_killed_destination_*` in `tests/e2e/test_writer_fences.py`. The model in `test_writer_model.py` now expects that reconnection behind a proxy.
