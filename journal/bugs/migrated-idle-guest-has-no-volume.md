# A migrated guest's volume had no writer until its first write

**Closed in 5.0.0 by [attachments](../attachments.md).** The destination has its entry before its first request (`test_idle_destination_keeps_the_volume_after_its_source_has_ended`). The rest of this file describes the deleted rule and its tests.

**Found by** reading.

**Symptom.** The source of a migration exited before the destination had written. A client with another label could then write to the running guest's disk.

**Cause.** The source's `NBD_CMD_DISC` released the volume, and only a write claimed it.

**Fix.** At that release, the oldest candidate with the writer's label becomes the writer, if it is connected and may write. Nobody is fenced.

**Without a succession.** Nothing is passed to a destination whose host may run an earlier process, or that follows a killed destination, as an independent tester (a model) showed.
Skipping that one needs a fence, which could refuse a live destination. A guest that had just been started had no volume either. Now every connected guest that has sent a start notification refuses
the first write of another label, without becoming the writer. It fences nobody.

**Without a connection.** Such a guest refused nobody after a restart of the controller or the proxy. Its stored entry now says that it may be idle, until the controller sees its end.
So a QEMU that fails or is killed behind HAProxy between its first read and its first write keeps the volume from other labels until `volume evict`, as a writer does.
An independent tester (a model) found that a start which failed before any request did so too. Such a process has cached nothing, so its close now counts as its end (`test_failed_start_*`).
The test is `test_guest_that_has_lost_its_connection_before_its_first_write_keeps_the_volume` in `tests/e2e/test_writer_processes.py`.

An independent tester (a model) of the guests found two more losses at a reload of HAProxy. An evicted guest or a killed destination made the next guest count as a destination; now only one that may be running does
(`test_ended_guest_does_not_make_the_next_one_a_destination`). And a guest that had started on a shared volume was not marked as possibly idle; now every guest is (`test_idle_guest_keeps_a_volume_that_was_shared_at_its_start`).

An independent tester (a model) of those fixes found that a killed writer still made the next guest a destination (`test_killed_writer_does_not_make_*`), and that a guest which was killed behind HAProxy while the volume was shared
refused the running one after the switch. The switch now moves the labels that are connected and have written to the front (`test_connected_guest_precedes_an_idle_one_*`). Clearing the older mark would expose an idle guest again.

**A destination behind a proxy.** A proxy's close counted as the end of a destination, because "start notification, close, silence" is also what the destination of every cancelled migration sends.
So after a reload of HAProxy during a migration, `qemu-io` could overwrite the migrated guest's disk. Data ranks above availability, so such a destination now stays possibly idle
(`test_destination_keeps_the_volume_after_a_proxy_has_closed_its_first_connection`). The cost: if a migration was cancelled behind HAProxy, and the guest exits before another process of it has written, other labels need `volume evict`.

**A destination on the host of its source (open).** Found by reading, and shown with QEMU and HAProxy. After a reload, the source's next write is taken for the destination's first, so the source's exit releases the volume.
Without a [node id](outdated-qemu-has-the-name-of-its-successor.md) no fix is possible: a guest that was killed, started again, reconnected and has exited sends the same bytes.
An attempt counted a write with the writer's node id as the earlier process's, and kept the candidate. It fixed this sequence. But in 5 of 92 random life cycles of real QEMU processes, the guest then stayed the writer after its proper exit.
Four of them ended with a second start on its host that was killed, one of those without a proxy. The attempt was not kept.

**What remains.** A destination that has sent no request at all has the bytes of a failed start. QEMU 7.2 with `-incoming` reads a sector at its start for virtio-blk, `scsi-hd` and `ide-hd`, but not for `nvme`.
An attempt kept the volume for it too, and so for every failed second start, which `test_exit_releases_the_volume_after_a_cancelled_second_start` forbids.
A direct guest that is reset or times out counts as ended, as a writer does.

**Tests.** `test_destination_has_the_volume_*`, `test_connected_guest_has_the_volume_before_its_first_write` and `test_guest_that_has_ended_without_a_write_refuses_nobody` in `tests/e2e/test_writer_fences.py`.
`tests/e2e/test_writer_known_issues.py` has expected failures for the remaining cases.
