# An online grow releases the volume of a guest that has not written

**Closed in 5.0.0 by [attachments](../attachments.md).** The attachment belongs to the process, and not to a connection (`test_attachment_ends_with_the_last_connection`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the writer rule, with QEMU 7.2.

**Symptom.** A guest had not written since its start, and lost its connection to a restart of the controller or a reload of HAProxy. The grow recipe ran, and a second such loss fell between `blockdev-add` and `blockdev-reopen`.
`qemu-io` then overwrote the running guest's protected volume, in 3 of 3 runs. It was refused without either loss, and if the guest had written.
The tester's random life cycles show two variants: a first write between `volume resize` and `blockdev-add` does not prevent it, and a guest whose label has a fence is then refused as one without a start notification.

**Cause**, from reading the code. Nothing stores the guest as [`growing_client`](online-grow-releases-the-writer.md): `handle_resize` considers only the writer, and `record_candidate` needs an open connection with the former size.
The old node reconnects at the reopen and sends `NBD_CMD_DISC`, which counts as the guest's exit and removes its entry.

**Open, with no attempt.** It was found just before the release. Several changes to the writer rule had caused new bugs, [one of which lost data](write-precedes-the-start-notification.md), and no independent test of another one was possible.
`handle_resize` could store a started guest too, but the record has one `growing_client`, and a migration has two started guests.

**Workaround.** Grow a disk only after its guest has written.

**Test.** `test_guest_that_has_not_written_keeps_the_volume_through_a_grow_with_lost_connections` in `tests/e2e/test_writer_known_issues.py` is the expected failure.
