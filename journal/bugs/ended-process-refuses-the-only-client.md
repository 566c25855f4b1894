# A process that had ended caused the refusal of the only client

**Closed in 5.0.0 by [attachments](../attachments.md).** The agent learns of every exit from a pidfd, and a direct writer ends with its connection (`test_attachment_ends_with_the_last_connection`, `test_next_direct_client_writes_when_the_first_has_ended`). The upgrade drops all fences. The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the guests.

**Symptom.** The only client got `EPERM` until `volume evict` or `volume readmit`. No data was lost.

| Sequence | Cause | Fix | Test in `tests/e2e/test_writer_processes.py` |
|---|---|---|---|
| One fio job writes and another reads, with one label. Neither sends `NBD_CMD_DISC`. | Only the close of a connection that had written counted as the writer's. | A close counts whenever `NBD_CMD_DISC` would. | `test_close_of_a_reader_*` |
| A guest migrates on its host, and exits without another write. | The destination still expected a predecessor. | The source's exit ends that. | `test_destination_on_the_host_of_its_source_*` |
| A migration is cancelled and repeated, with a resize before its end. The destination grows its disk. | Both of its connections had the new size, so the second looked like a duplicate's. | A destination takes the size of its source's connection, if that has a [node id](outdated-qemu-has-the-name-of-its-successor.md). A connection that follows a close by C6 keeps the size. | `test_destination_grows_its_disk_*` |
| A guest starts while its volume is shared, beside an old fence. | The start notification was ignored. | It is stored in the background. An independent tester (a model) found that a restart then fenced all but three guests, so a shared volume keeps no unlisted candidates. | `test_start_notification_counts_*`, `test_restart_fences_no_guest_*` |
| A direct guest is killed, started again on its host, and ends without a write. | The second handshake erased the observed close of the first process. | Only a close by the server or a proxy erases it. The next writer fences the name after 5 s, as after the kill alone. | `test_killed_guest_keeps_its_volume_only_*` |
| A guest starts in an outage, and the controller restarts. | The notification was accepted without being stored. | [The start fails](replaced-client-is-forgotten.md). | `test_outage_refuses_*` |

**Open.** The controller receives the same bytes from a process that must be honored or refused.

| Sequence | It looks like | Expected failure |
|---|---|---|
| fio writes through HAProxy without a `tmp-` label, exits, and keeps the volume. | An idle guest after a reload of HAProxy | `test_close_behind_a_proxy_frees_the_volume` |
| A killed guest's queued write arrives after its replacement, so its fence outlasts a start notification. | A replaced guest that writes and then loses its connection | `test_guest_returns_to_the_host_of_a_late_write` |
| A migration without start notifications is cancelled behind HAProxy, and the guest's next start fences the destination's host. | A guest that was replaced before its first write | `test_guest_without_start_notifications_migrates_back_after_a_restart` has the same refusal. |
| Release 3.0.0 has released a running guest's volume at a grow or a migration on its host, and its label has a fence. After the upgrade the guest is refused. | The fenced guest at another address, because 3.0.0 stored no host | `test_guest_that_grew_its_disk_beside_a_fence_writes_after_the_upgrade` |
