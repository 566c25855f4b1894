# The recipe that moves a disk lost other clients' writes

**Found by** an independent test by a model, with libvirt.

**Symptom.** `move_disk` left the guests of a shared volume on two copies, or deleted a write that another client had made during the move.

**Cause.** libvirt mirrors only its own guest's writes, and nothing excluded others.

**Fix.** The recipe refuses a volume with another client, gives it a single writer for the copy, and makes it read-only after the switch. It also checks the running guest's disk. It refuses a qcow2 image with internal snapshots, which libvirt does not copy.

**Still open.** A client that attaches between the switch and `--read-only` writes to the old volume. QEMU ends its attachment at the switch, a single-writer volume admits no second one that could hold it,
and it cannot be read-only earlier, because the mirror writes both copies. Pausing the guest around the switch would close the gap, and was not tried.

**Tests**, with libvirt. `test_shared_volume_moves_only_without_other_clients` and `test_image_with_an_internal_snapshot_does_not_move`. `test_old_volume_takes_no_write_after_the_switch` is an expected failure.
