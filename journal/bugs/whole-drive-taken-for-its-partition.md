# A whole drive was taken for the member on its partition

**Found by** an independent tester (a model) of local drives.

**Symptom.** The members were partitions at 1 MiB, and `disks` matched both the drives and the partitions. After a stall, a member rejoined
through its whole drive, so every write was shifted by 1 MiB and the partition table was destroyed. A start on the whole drives showed no volumes.

**Cause.** The backup of the superblock is at 1 MiB and had the same bytes as the first slots. The partition's first slots therefore looked
like the backup of a drive that had lost its first MiB.

**Fix.** Format version 4 marks the backup's slots with `is_backup_copy`, and a pair counts only at its own offset. That also rejects a new
partition at 1 MiB of a member. An older backup without a valid first slot is rejected if the same disk's superblock is also at 2 MiB. A drive
that contains a member at 1 MiB is not blank, even if its first MiB is zero.

The first version let `--force` overwrite the drive of an absent member of a running set, because that drive now had no superblock. An independent tester (a model) found
that. The check for a running set now uses the partition's superblock.

**What remains.** Until its first start with version 4, a stopped member of version 2 or 3 on which somebody creates a partition at 1 MiB
appears through that partition as a member whose backup is damaged. Its bytes do not show the difference.

**Cost.** Each superblock is encoded twice. This is not measured.

**Test.** `tests/e2e/test_nested_disks.py`.
