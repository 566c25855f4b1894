# An outage of the backup's set blocked the guest's writes

**Found by** an independent tester (a model) of the recipes.

**Symptom.** While a backup to another set runs and that set does not answer, the guest's writes to blocks that have not been copied wait.

**Cause.** QEMU's backup job copies a block before the guest overwrites it. In QEMU 7.2 only a separate `copy-before-write` node has a timeout.
Opening the target and taking its snapshot also block QEMU's main loop.

**Fix.** The guest's QEMU no longer connects to the other set. The job writes to a temporary qcow2 volume on the guest's set, whose backing file is the copy, and `qemu-img commit` transfers it.

**Cost.** The guest's set needs space for that volume, and the backup's data is written twice.

**Failed attempt.** A job with `sync=none` copied the overwritten blocks to a temporary volume on the guest's own set, and a second job copied a `snapshot-access` node above its filter to the other set.
The guest no longer waited. But an independent tester (a model) found zeros in place of data in 8 of 10 such backups, and in none of 5 with the present recipe. That node's block status reports the live disk's zeros, and the job trusts it. The attempt was reverted.

**Test.** `test_guest_writes_while_the_set_of_its_backup_hangs`, which also compares the backup with the disk at its start.
