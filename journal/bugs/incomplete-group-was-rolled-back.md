# A group that lacked a snapshot was rolled back in part

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** After one snapshot of a group was deleted, `snapshot rollback --group` restored the other volumes and exited with 0.

**Cause.** The group was whichever snapshots still had its id.

**Fix.** Each snapshot stores its group's size, and the catalog refuses an incomplete group before any change. The groups of 5.0.0 have consecutive ids, which show a missing snapshot unless it is the last one.
Such a group passes if the next id is unused or has another owner, or if every older volume is a member.

**Cost.** Three bytes for each snapshot of a group. A whole group of 5.0.0 can be refused for lack of evidence, and its volumes are then rolled back one by one.

**Tests.** `SnapshotGroupTest` and `test_group_that_lacks_a_snapshot_is_not_rolled_back`.
