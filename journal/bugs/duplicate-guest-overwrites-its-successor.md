# The first of two guests on one host overwrote the second

**Closed in 5.0.0 by [attachments](../attachments.md).** Each process has its own entry, a second start is refused, and a revoked entry is final (`AttachmentTraceTest.SecondStartIsRefused`, `test_evicted_guest_neither_writes_nor_migrates`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the clients.

**Symptom.** A VM was started twice on one host. The outdated process overwrote acknowledged data if it had not written before, or after a reload of HAProxy.

**Cause.** A new writer superseded only older connections that had written. The fence of the shared name ended with any close of the superseded connection, also a proxy's.

**Fix.** A start notification marks the other connections of its name as those of an earlier process, and the new writer supersedes them too. The name's fence is stored
before the second process writes, and ends only with `NBD_CMD_DISC` or `volume readmit`. A wrong fence now lasts, so the older connection has to answer two probes, a second apart.

**Rejected.** Superseding every older connection of the name fails a client that moves to a connection which it opened earlier, and lets the source of a migration on
one host fence its destination when it reconnects. Letting a direct close end the fence trusts a reset, which a network fault causes too.

**A first process without a connection.** If it reconnects later, it sends the same bytes as a reconnection of the second process. But QEMU closes its socket before it reconnects. So if the
writer started while its predecessor had not exited properly, and its original connection answers two probes after a connection without a start notification has opened, that one is superseded.
The online grow also opens a second connection, and is recognized by the volume's new size. The first attempt probed only at the new connection's write. A busy writer writes
first, C3 closes its connection, and the evidence is gone. So the write of either connection starts the probes.

**Four more sequences**, found by an independent tester (a model) with QEMU and HAProxy:

| Sequence | Cause | Fix | Test |
|---|---|---|---|
| The first process is busy. It overwrote the second in 2 of 25 rounds. | C3 closed each one's connection in turn, so the probes found no older connection. | The second one's first write probes its own original connection, and supersedes the newer ones before C3 closes it. | `test_busy_duplicate_never_takes_the_volume_back` |
| The first process reconnects for a read before the second one's first write. | C3 closed the second one's original connection without a probe. | The same. | `test_duplicate_that_reads_before_the_first_write_of_its_successor_is_refused` |
| The successor migrates to the host of the fenced, idle process. | A start notification ended the fence, and forgot that the process had not exited. | A fence counts as a sign of a predecessor. | `test_duplicate_stays_refused_when_its_successor_migrates_to_its_host` |
| The fenced process grows its disk. | `NBD_CMD_DISC` on its first connection ended the fence. | Its other connections are superseded in its place. | `test_replaced_guest_that_grows_its_disk_stays_fenced_until_it_exits` |

The tester's first script then found no overwrite in 25 rounds. A further tester (a model) found two sequences that fenced the only guest:

- A busy source reconnected between the handshake and the start notification of a destination on its host, and was taken for the new process, in 4 of 40 migrations. A connection that follows
  the server's close of the writer's is now taken for the writer's (`test_busy_guest_migrates_on_its_host`).
- The fix for the grow also superseded the current guest's new connection when the duplicate exited. The writer's own `NBD_CMD_DISC` now identifies that connection
  (`test_exit_of_a_duplicate_admits_the_guest_that_has_grown_its_disk`). A busy guest that is grown beside its duplicate still needs `volume readmit`.

**What remains.** If the second process has lost its connection too, only [its cookies](outdated-qemu-has-the-name-of-its-successor.md) can identify the first. Without those, no fix is possible. "Start, write, close by the proxy, start, write, close by the proxy, connect, write" is also what a guest
sends that crashed, was started again and saw a reload of HAProxy. QEMU's export name is fixed in the guest's definition, so it cannot carry a value for each process.
The expected failure is `test_duplicate_is_refused_while_neither_guest_has_a_connection`. A write that already waits for a rate limit when the first process reconnects loses the connection without a probe.
A first process that has sent no start notification and has not written is not noticed either.

**Cost.** The second process's first write takes 2 s, or 4 s beside a busy one. A killed duplicate needs `volume readmit`. If the first process returns and writes before the second does, both are refused until it exits.
A guest that was started after a crash is taken for a duplicate if a proxy keeps its abandoned connection open for 2 s after the probes.

**Tests.** `test_guest_that_started_first_is_refused_before_its_first_write`, `test_duplicate_without_a_connection_never_takes_the_volume_back` and `test_fence_of_a_duplicate_outlasts_its_connection` in `tests/e2e/test_writer_fences.py`.
