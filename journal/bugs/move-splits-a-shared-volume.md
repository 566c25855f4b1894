# The recipe that moves a disk lost other clients' writes

**Found by** an independent test by a model, with libvirt.

**Symptom.** `move_disk` left the guests of a shared volume on two copies, or deleted a write that another client had made during the move.

**Cause.** libvirt mirrors only its own guest's writes, and nothing excluded others.

**Fix.** The recipe refuses a volume with another client, gives it a single writer for the copy, and makes it read-only after the switch. It also checks the running guest's disk. A client that attaches and writes between the switch and that command still writes to the old volume.

**Test.** `test_shared_volume_moves_only_without_other_clients`, with libvirt.
