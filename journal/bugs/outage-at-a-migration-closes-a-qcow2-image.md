# An outage at the end of a migration closes a guest's qcow2 image

**Finder.** An independent tester (a model) of the guests and the recipes.

**Symptom.** More than p disks were unreachable when a qcow2 guest's migration ended, so it failed. On the healthy set, `virsh resume` succeeded, and the guest got I/O errors until it was started again. Raw and LUKS disks passed.

**Cause.** QEMU 7.2 reads the image's header again when it resumes the source. If that read fails, the node has no driver any more.

The destination reads it at `virsh resume`. That read also fails if the destination's worker was killed before, because libvirt 9.0 sets no reconnect delay.
A second `virsh resume` then succeeds, and the guest pauses at its first request to that disk.

A later independent test killed the source's worker at the end of a failed migration. `virsh resume` succeeded, and a write to the guest's raw or LUKS disk then aborted QEMU at its assertion on `BDRV_O_INACTIVE`,
in 6 of 6 runs. Without the qcow2 disk, neither of 2 runs did.

**Open, with no attempt.** The controller cannot tell that read from others, and P4 requires its error. No acknowledged write is lost.

**Test.** `test_qcow2_image_is_usable_after_a_failed_migration[True]` is an expected failure. It runs only where `qemu-system-x86` is installed.
