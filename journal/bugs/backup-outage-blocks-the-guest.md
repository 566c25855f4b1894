# An outage of the backup's set blocks the guest's writes (open)

**Found by** an independent tester (a model) of the recipes.

**Symptom.** While a backup to another set runs and that set does not answer, the guest's writes to blocks that have not been copied wait.

**Cause.** QEMU's backup job copies a block before the guest overwrites it. In QEMU 7.2 only a separate `copy-before-write` node has a timeout.
A fix would put that node under the running guest's device, with a temporary image. It was not built.

**Failed attempt.** A job with `sync=none` copied the overwritten blocks to a temporary volume on the guest's own set, and a second job copied a `snapshot-access` node above its filter to the other set.
The guest no longer waited. But an independent tester (a model) found zeros in place of data in 8 of 10 such backups, and in none of 5 with the present recipe. That node's block status reports the live disk's zeros, and the job trusts it. The attempt was reverted.

**Test.** `test_guest_writes_while_the_set_of_its_backup_hangs`, an expected failure.
