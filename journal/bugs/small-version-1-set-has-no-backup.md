# A small set of format version 1 had no backup of its superblock

**Found by** the developers (models) who added the backup.

**Symptom.** On disks below 512 MiB, a member of such a set was lost with its first MiB, also after the conversion. A partition table on more than p of them lost the set.

**Cause.** Version 1 reserved no space. On larger disks the backup takes the start of the state log. On these, a half of the log has at most 1 MiB, so nothing of it would remain.

**Fix (M7).** The backup keeps its offset, and the state log moves into the journal. No controller places a fragment in the segments that they overlap, which are at most three.
So a disk can move its log as soon as a committed checkpoint has no record of an earlier term, and `has_backup` alone records that. Segments in the first MiB are used last.

**Rejected.** A flag in the checkpoint, like that of the segment table: it needs a start with empty journals, and a takeover can fall back to a checkpoint without it.
Removing the segments from the free count: in the smallest journals, a request of 32 MiB would leave no segment for its intents.

**Cost.** In such a set, a half of the state log has 112 to 496 KiB instead of 256 KiB to 1 MiB. The recovery's reserve in a full journal is up to three segments smaller than its 20 or more.
The last rows of any set of version 1 may still lie in the last MiB.

**Test.** `tests/e2e/test_small_version_1_set.py`.
