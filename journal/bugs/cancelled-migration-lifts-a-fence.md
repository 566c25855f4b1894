# An unfinished migration lifted the fence of a replaced guest

**Closed in 5.0.0 by [attachments](../attachments.md).** Names have no fences. A cancelled destination's entry ends with its process (`test_guest_migrates_back_and_forth_after_cancelled_migrations`). The rest of this file describes the deleted rule and its tests.

**Found by** reading, and shown with QEMU and HAProxy by an independent tester (a model) of the clients.

**Symptom.** A guest was replaced while it had no connection. A migration to its host began. During that migration, or after it was cancelled, the replaced guest overwrote its successor and fenced it.

**Cause.** The destination's start notification ended the fence of the name that both processes have.

**Fix.** Until the name's first write, the destination's connection stands for the fence. Its `NBD_CMD_DISC` restores the fence. While it answers probes, a write on another connection of the name is refused,
as for [a duplicate](duplicate-guest-overwrites-its-successor.md).

**What remains.** If the destination ends without `NBD_CMD_DISC`, the replaced guest can write, unless [its cookies](outdated-qemu-has-the-name-of-its-successor.md) identify it. An independent tester (a model) showed that QEMU 7.2 ends so after `migrate_cancel`, so this is the usual cancellation.
"Start notification, end of the connection, connect, write" is also what the only guest sends if it returns to
a host on which it once crashed, and a proxy reloads before its first write. The source goes on writing in both. One must be refused and the other served. The expected failure is the case `killed` of the test.

**Cost.** If the replaced guest tries to write during the migration, the destination is refused too until that guest exits.
So is a destination that replaces its connection before its first write, except to grow its disk.

**Test.** `test_unfinished_migration_to_its_host_does_not_admit_a_replaced_guest` in `tests/e2e/test_writer_fences.py`.
The expected failure of `test_guest_on_a_fenced_host_replaces_its_connection_before_its_first_write` shows the second cost.
