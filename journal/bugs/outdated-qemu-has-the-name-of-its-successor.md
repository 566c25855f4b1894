# An outdated QEMU passed for its successor on the same host

**Closed in 5.0.0 by [attachments](../attachments.md).** The agent identifies a process by its pid, start time and boot id, so two processes never share a name (`test_evicted_guest_neither_writes_nor_migrates`). The rest of this file describes the deleted rule and its tests.

**Found by** independent testers (models) of the clients, in [a duplicate start](duplicate-guest-overwrites-its-successor.md) and [a cancelled migration](cancelled-migration-lifts-a-fence.md).

**Symptom.** Two processes of a guest had one name, and both had lost their connections. The outdated one reconnected and overwrote acknowledged data.

**Cause.** Their handshakes are equal, and the controller used nothing else.

**Fix.** Their requests differ. QEMU 7.2 computes a cookie as the address of its block node XOR an index below 16 (`INDEX_TO_HANDLE` in its NBD client). The address survives a reconnection, and is
randomized for each process. The volume's attribute `nodes` holds 32 bits of it for the guest that wrote last, and for the five before it. A write with one of those five is refused.
`NBD_CMD_DISC` removes a node, and a readmission removes all replaced ones. A node never gives a right to write, so all other rules apply as before.
A connection that a start notification has followed is exempt, because a host without address space randomization repeats addresses.
A later grow can also reuse an address, so without a start notification a node within 1 GiB of its successor does not count as replaced (`test_grow_reuses_the_address_*`).

**A close by the server.** An independent tester (a model) of the guests showed the same overwrite with one fault: the source of a migration exited, and C6 closed the destination's connection at its first write.
The reconnection inherited the knowledge of a predecessor only after a refused claim. It now does after every close by C6, which needs no cookie.

**A grow after the last write.** An independent tester (a model) of the guests found that the new node was unknown, and so took the volume back. A write under the guest's label is now refused if its node is within 1 GiB
of a replaced one and not of the writer's (`test_outdated_guest_is_refused_although_it_has_grown_its_disk`). By computation, one in 500 pairs of processes have heaps that close.
So the rule is off for other labels, and while a guest of that name has started and not written, because it would refuse running guests by chance (`test_guest_writes_although_its_heap_is_near_*`).
At first it held only under the writer's name, and so ended when the successor migrated or exited, as an independent tester (a model) showed (`test_outdated_guest_with_a_new_node_*`).

**What remains.** Later versions of QEMU use the index plus 1 as the cookie (`INDEX_TO_COOKIE`). For them no fix is possible, as the two other files show. A process that has never written
has no stored node either. Storing that of its first read would not suffice, because an online grow gives the running process a new node too.

**Failed attempt for a process that has never written.** Under the writer's name, a write without a start notification was refused if its node was more than 1 GiB from the writer's. That refused the outdated process in a run with real QEMU processes.
In another run it refused the only running guest, the destination of a migration on one host after a reload of HAProxy.
By reasoning, the rule would also refuse a running guest whose grow allocates its node that far away, and one that is started without a notification after a kill. So it was not kept.

**Cost.** About 20 bytes of attributes for each guest, and up to 45. A guest that was killed and started again on its host waits for one commit at its first write.

**Tests**, in `tests/e2e/test_writer_processes.py`: `test_outdated_qemu_is_refused_*` with real QEMU processes, `test_killed_destination_does_not_admit_a_replaced_node`,
`test_id_of_a_replaced_node_writes_again`, `test_node_ids_leave_space_*` and `test_duplicate_stays_refused_when_the_source_exits_*`.
