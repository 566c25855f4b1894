# The recipe that moves a disk lost other clients' writes

**Found by** an independent test by a model, with libvirt.

**Symptom.** `move_disk` left the guests of a shared volume on two copies, or deleted a write that another client had made during the move.

**Cause.** libvirt mirrors only its own guest's writes, and nothing excluded others.

**Fix.** The recipe refuses a volume with another client, gives it a single writer for the copy, and makes it read-only before the switch. It also checks the running guest's disk. It refuses a qcow2 image with internal snapshots, which libvirt does not copy.

The first fix made it read-only after the switch. QEMU ends its attachment at the switch, so a client that attached in the next second still wrote to the old volume.
The mirror writes both copies, so the recipe now pauses the guest, makes the volume read-only, checks that the guest is still its only client, switches and resumes. A failed switch makes it writable again.
An independent test by a model killed the controller during that pause: the guest was resumed on a read-only volume. It now stays paused, and the recipe says why (`test_guest_stays_paused_while_a_failed_switch_leaves_its_volume_read_only`).

A second block node in QEMU would keep the attachment without a pause. It was rejected, by reasoning only, because the gap returns if the guest ends after the switch.

**Cost.** The guest pauses for four commands.

**Tests**, with libvirt. `test_shared_volume_moves_only_without_other_clients`, `test_image_with_an_internal_snapshot_does_not_move`, `test_old_volume_takes_no_write_before_any_step_after_the_copy`, and
`test_guest_keeps_its_state_and_its_writes_through_a_failed_and_a_repeated_switch`.
