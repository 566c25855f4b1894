# QEMU wrote before its start notification

**Closed in 5.0.0 by [attachments](../attachments.md).** Start notifications are gone, and a process has its entry before its first request (`AttachmentTraceTest.RevokedEntryStaysUntilItsProcessIsDetached`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the guests.

**Symptom.** After the documented backup of a qcow2 image, the guest stayed the writer at each proper exit. It then failed to start on a third host, without any fault.

**Cause.** QEMU marks a persistent bitmap as in use while it opens the image, which was the first `-blockdev`. The controller took a connection that had written before the notification for an earlier process's.

**Fix.** A notification belongs to the writer's connection if that has had none, and is the only one of its name. The recipe also opens the qcow2 node after the notification, so that it can end a fence first.

**What remains.** With the arguments of 3.0.0, the first write has the same bytes as a replaced guest's, and QEMU sends nothing until it is answered. So a fence of its label can refuse it.
`test_guest_without_start_notifications_migrates_back_after_a_restart` is the expected failure for that refusal.
An independent tester (a model) found that one kill leaves such a fence, which 3.0.0 survived. `test_guest_that_writes_before_its_start_notification_starts_*` are the expected failures for that.

**Failed attempt, which lost data.** QEMU opens the image with a read of 112 bytes, and a guest reads only whole sectors. That read stood for the notification if the node was not a stored replaced one, no connection had become
the writer since the handshake, and, on a fenced host, the volume had no writer. In six sequences of kills and starts with real QEMU processes, none of 27 starts failed, against 11 without the rule and 3 with 3.0.0.
But QEMU reads the header again when it activates the image, at the end of a migration or at a `cont` of its source, and a process that has never written has no stored node.
Another independent tester (a model) replaced such a process, shut its successor down, and restarted the controller or reloaded the proxy. The outdated process then ended its own fence and overwrote the successor's block, in 5 of 5 runs.
If the successor had started again, it was fenced too. The server cannot tell an activation from an open, so the rule was reverted (`test_replaced_guest_that_reads_its_header_again_stays_fenced`).

**The failed start ended the fence.** Its exit counted as the replaced guest's, which then overwrote its successor's data. So the exit of a refused connection that was opened under the fence now leaves a provisional fence,
unless it has a replaced node and has not read the image's header (`test_start_that_fails_before_its_notification_ends_no_fence`, `test_exit_of_a_replaced_node_ends_its_fence_*`).
At first that required a read of offset 0, which missed a process that lost its connection between that read and its write.
The cost is that a replaced guest without a stored node, which reconnects, is refused and exits, leaves a fence until the next start on its host.

**Cost.** With the arguments of 3.0.0, a second start on the fenced host fails too, until `volume readmit`.

**Tests.** `test_guest_that_writes_before_its_start_notification_*` in `tests/e2e/test_writer_processes.py`, and `test_guest_with_a_bitmap_starts_on_a_host_where_it_was_replaced` in `tests/e2e/test_recipe_failures.py`.
