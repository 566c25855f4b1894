# Growing a running guest's disk released its volume

**Closed in 5.0.0 by [attachments](../attachments.md).** The attachment belongs to the process, and not to a connection (`test_attachment_ends_with_the_last_connection`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the clients.

**Symptom.** After the documented online grow, a protected volume had no writer, and `qemu-io` with another label overwrote the running guest's disk.

**Cause.** Only connections that had written counted for the writer. The grow closes the one that has, before the new one writes. The same rule kept
a guest the writer after its exit, if it had only read since its last reconnection.

**Fix.** A writer with a label keeps its volume until its last connection ends with `NBD_CMD_DISC`, whether that has written or not. Without a label the former rule
stays, because every program of a host has the same name, and the exit of `nbdinfo` says nothing about an idle guest.

**What remains.** A program that uses an idle guest's label on its host, after that guest has lost its connection, releases the volume when it exits. It sends the same bytes as the guest would.

**Cost.** None.

**Tests.** `test_writer_keeps_its_volume_until_its_last_connection_ends` in `tests/e2e/test_writer_fences.py`, and `tests/e2e/test_writer_model.py`.

**A busy guest.** An independent tester (a model) with QEMU found that the fix covered only an idle guest: 12 of 60 grows ended in `EPERM`, and in 5 of 60 another client took the volume.
C3 closes the old node's connection, which reconnects and so replaces the new node's. C3 then closes that one at its first write, and the old node's `NBD_CMD_DISC` is on the last connection.
Now that command releases nothing if an older connection of the name has begun to write meanwhile. The tester's script then failed in none of 180 grows.
The test is `test_busy_guest_keeps_its_volume_while_it_grows_its_disk`.

**A restart during the grow.** An independent tester (a model) restarted the controller between `blockdev-add` and `blockdev-reopen`. Only the old node reconnected, so its `NBD_CMD_DISC` released the volume.
A client that opens a second connection after a resize is now stored as `growing_client` before that handshake ends, and its next `NBD_CMD_DISC` releases nothing. That costs two commits for each grow.
If the old node is closed without a connection, the guest stays the writer after its exit. The test is `test_guest_keeps_its_volume_through_a_restart_while_it_grows_its_disk`.

**A reconnection after the resize.** An independent tester (a model) of the guests reloaded HAProxy before and after `blockdev-add`. Both nodes then had the new size, so nothing marked the grow.
Now every resize stores a guest that is the writer as `growing_client`. Its `NBD_CMD_DISC` is an exit only if its name has made no handshake since. So a guest that reconnects and exits without a grow stays the writer.
The test is `test_disconnect_after_a_resize_is_an_exit_only_without_a_later_handshake` in `tests/e2e/test_writer_processes.py`.

**An exit without a grow.** With QEMU 7.2, that `NBD_CMD_DISC` is now an exit if every connection of the name since the resize has carried the writer's [node id](outdated-qemu-has-the-name-of-its-successor.md), and no two have overlapped.
A new node sends no request until the grow ends, so its connection has no id. This is known only in memory, because a former controller may have served the new node.
The test is `test_disconnect_after_a_resize_is_an_exit_if_only_its_node_has_connected`.
