# QEMU wrote before its start notification

**Found by** an independent tester (a model) of the guests.

**Symptom.** After the documented backup of a qcow2 image, the guest stayed the writer at each proper exit. It then failed to start on a third host, without any fault.

**Cause.** QEMU marks a persistent bitmap as in use while it opens the image, which was the first `-blockdev`. The controller took a connection that had written before the notification for an earlier process's.

**Fix.** A notification belongs to the writer's connection if that has had none, and is the only one of its name. The recipe also opens the qcow2 node after the notification, so that it can end a fence first.

**A start after a kill.** With the arguments of 3.0.0, any fence of the label refused that first write, and QEMU sends nothing until it is answered. An independent tester (a model) found that one kill sufficed, which 3.0.0 survived.
QEMU opens the image with a read of 112 bytes, and a guest reads only whole sectors. That read now stands for the notification, if the node is known not to be a replaced one, and no connection has become the writer since the handshake.
In six sequences of kills and starts with real QEMU processes, none of 27 starts failed. Before, 11 failed, and 3 with 3.0.0.

**What remains.** QEMU also reads the header again when it activates the image, at the end of a migration or at a `cont` of its source. A later QEMU has no node, so a replaced source would pass. A replaced destination has no stored node,
so a fenced host is not admitted while the volume has a writer. `test_guest_that_writes_before_its_start_notification_starts_on_a_fenced_host` is the expected failure for both refusals.
If a destination's successor has also exited before the migration ends, and the destination has reconnected, it is admitted, as it would be if it had started after that successor.

**The failed start ended the fence.** Its exit counted as the replaced guest's, which then overwrote its successor's data. So the exit of a refused connection that was opened under the fence now leaves a provisional fence,
unless it has a replaced node and has not read the image's header (`test_start_that_fails_before_its_notification_ends_no_fence`, `test_exit_of_a_replaced_node_ends_its_fence_*`).
At first that required a read of offset 0, which missed a process that lost its connection between that read and its write.
The cost is that a replaced guest without a stored node, which reconnects, is refused and exits, leaves a fence until the next start on its host.

**Cost.** A start that is refused fails again, until `volume readmit`.

**Tests.** `test_guest_that_writes_before_its_start_notification_*` in `tests/e2e/test_writer_processes.py`, and `test_guest_with_a_bitmap_starts_on_a_host_where_it_was_replaced` in `tests/e2e/test_recipe_failures.py`.
