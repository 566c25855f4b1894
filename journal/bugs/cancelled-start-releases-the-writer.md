# A cancelled second start released a running guest's volume

**Closed in 5.0.0 by [attachments](../attachments.md).** A refused start has no entry, and the agent learns of every exit from a pidfd (`test_attachment_ends_with_the_last_connection`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the guests.

**Symptom.** A guest was idle after a reload of HAProxy. It was started again on its host and stopped at once. The volume then had no writer, so another client overwrote it, and a successor did not fence the guest.

**Cause.** Since the [fix for the online grow](online-grow-releases-the-writer.md), `NBD_CMD_DISC` on the last connection of the writer's name released the volume, even if that connection had never written.

**Fix.** Such a connection releases nothing if its name has sent a start notification since the writer's last connection began to write. The exit of a second process also leaves a first one that has not written among the started guests.

**Cost.** A guest that crashed, was started again and exits without a write stays the writer, as it does after the crash alone. "Start, write, close, start, `NBD_CMD_DISC`"
is that history and the symptom's, and only one of them may release the volume.
Likewise, a guest whose second start on its host was killed stays the writer, unless it writes on a later connection. The second process may be an idle destination.

**Test.** `test_exit_of_a_second_process_says_nothing_about_the_first` in `tests/e2e/test_writer_fences.py`.
