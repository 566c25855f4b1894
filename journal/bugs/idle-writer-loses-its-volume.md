# An idle writer without a start notification lost its volume

**Closed in 5.0.0 by [attachments](../attachments.md).** The attachment is stored at the open, and needs neither a write nor a connection. `volume delete` refuses such a volume too, which it did not after a restart (`test_idle_guest_keeps_its_volume_through_a_restart`). A direct client has no claim beyond its connection. The rest of this file describes the deleted rule and its tests.

**Found by** the authors. An independent tester (a model) of the clients showed it for a guest that had started while its volume was shared, which ignores the notification.

**Symptom.** After a restart of the controller or the proxy, a client with another label fenced an idle guest and overwrote its disk, unless the volume was protected. libvirt's `<disk>` element sends no notification.

**Cause.** "Write, lost connection, silence" is also what a `qemu-img` sends that the restart has ended, and the next one has another random label. The default favored that program.

**Fix.** The two need different export names, and the default now favors the data. A writer keeps its volume unless its label begins with `tmp-`. `volume show` gives that prefix to the random label of its URI,
which has no reconnect delay, and to none of the settings for QEMU or libvirt. A program with a fixed label, or with none on one host, is the same client when it runs again.

An independent tester (a model) found that fio, which closes its socket without `NBD_CMD_DISC`, then kept the volume after a later restart. So the rule needs the attribute `may_be_idle`, which a claim sets and
an observed close removes. Writers that release 3.0.0 recorded lack it (`test_close_of_a_program_outlasts_a_restart`).

**Why the rest has no fix.** Release 3.0.0 stored the same record for an idle guest and for a fio job that ended long ago, so honoring it would refuse clients after a plain upgrade.
A `tmp-` label is the client's own statement that it does not reconnect. Programs of one host without labels send the same handshakes as the connections of one program, such as `nbdcopy`, which must all write.

**A guest that 3.0.0 started.** An independent tester (a model) of the recipes found that a guest which had not written since its start or migration lost even a protected volume at the upgrade, because
its entry has no mark for an idle guest. On a protected volume, a write now takes such a guest for idle, as it does the writer (`test_guest_from_before_the_upgrade_*`).
The cost is an eviction if such a guest has ended. A real 3.0.0 keeps the entry even after a proper exit without a write, so on unprotected volumes the same rule would refuse clients after a plain upgrade.

**The first attempt at that** marked every started guest of a protected volume as idle when the record was loaded. Another independent tester (a model) found two faults. A `volume protect` after the upgrade had no effect until
the next restart, so `qemu-io` overwrote the guest's disk. And each restart revived the guests whose end this release had seen: one that was evicted, or the destination of a cancelled migration.
Now an ended guest's entry has the suffix `e`, so that only those of 3.0.0 have none, and the protection is checked at the write (`test_ended_guest_does_not_keep_a_protected_volume_after_a_restart`).
The directed test also showed that `volume protect` took up to 1 s to reach the connections that were open already. The command now reloads the volume's attributes.

**Rejected.** Without the prefix, every interrupted `qemu-img` on the printed URI would need an eviction.

**Cost.** If any other program ends by a restart, or is killed behind HAProxy, a client with another name needs `volume evict`.

**Tests.** `test_idle_writer_without_a_start_notification_keeps_an_unprotected_volume` in `tests/e2e/test_writer_fences.py`. `test_writer_that_is_idle_since_a_restart_keeps_a_protected_volume` required the loss
for the label `vm1`, and now requires it for the printed URI.
`tests/e2e/test_writer_known_issues.py` has expected failures for the remaining cases.
