# A member followed its link to a second path while the first held writes

**Found by** an independent tester (a model) of the [fix for second paths](late-write-through-a-second-path.md).

**Symptom.** udev pointed a member's link at the drive's other port. The member rejoined, and the first port's late writes replaced newer ones.

**Cause.** The check compared two addresses, and both resolved to the new device.

**Fix.** A controller remembers the kernel's name of each disk's last device. It also checks every device with the same serial number and size, which needs no memory
and so covers a restart. A link in `/dev/disk/by-id` moves only between such devices.

**What remains.** A link between two devices without a serial number that is moved between two terms is not noticed.

The same tester found a regression: after drives had exchanged their names, a member was refused. Any refusal to open the previous path counted as a claim.
Now only `EBUSY` or a hanging `open()` does, and a device of another size or under a multipath device is ignored.

**Tests.** `tests/e2e/test_second_path.py` and `DriveIdentityTest.AliasHasTheSameSizeAndSerialNumberAndNoHolder`. No real dual-port drive was available.
