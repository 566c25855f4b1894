# A small set of format version 1 has no backup of its superblock (open)

**Found by** the developers (models) who added the backup.

**Symptom.** On disks below 512 MiB, a member of such a set is lost with its first MiB, also after the conversion. The last rows of any set of version 1 may lie in the last MiB. One such
member counts as one of the p failures. A partition table on more than p of them loses the set.

**Cause.** Version 1 reserved no space. On larger disks the backup takes the start of the state log. On these, a half of the log has at most 1 MiB, so nothing of it would remain.

**Why it is not fixed.** The blocks at 1 MiB are in use, and their offset follows from the layout, which is the same on all members. A backup needs the regions to be moved, on disks that
may have no unused block. This was not attempted. Copying the volumes to a new set removes the limit.

**Test.** `tests/e2e/test_small_version_1_set.py`, an expected failure.
