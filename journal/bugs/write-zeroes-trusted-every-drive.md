# Write Zeroes trusted more drives than Linux does

**Found by** an independent tester (a model) of local drives, by reading. No drive has shown it.

**Symptom.** A drive whose deallocated blocks do not read as zeros has to ignore the deallocate bit. If it did not, a free extent would keep old data. Linux sets the bit only after it has read
DLFEAT, and sends no Write Zeroes at all to drives with `NVME_QUIRK_DEALLOCATE_ZEROES`. ecvol's passthrough did neither.

**Fix.** The kernel zeroes a namespace whose DLFEAT does not promise zeros, and one whose limit in sysfs shows the quirk.

**Cost.** The kernel serializes the zeroing of such a drive. That is unmeasured.

**Tests.** `NvmeCommandsTest.Deallocation*` and `NvmeCommandsTest.DriveThatLinux*` cover the two decisions. `scripts/test-nvme` was not run after the change.
