# An outage of the backup's set blocked the guest's writes

**Found by** an independent tester (a model) of the recipes.

**Symptom.** While a backup to another set runs and that set does not answer, the guest's writes to blocks that have not been copied wait.

**Cause.** QEMU's backup job copies a block before the guest overwrites it.

**Fix.** The recipe runs two jobs. The first, with `sync=none`, copies the overwritten blocks to a temporary volume on the guest's own set. The second copies a `snapshot-access` node above the first one's filter to the other set.

**Rejected.** In QEMU 7.2 only a separate `copy-before-write` node has a timeout, and that would have to be put under the running guest's device. It would also fail the backup at each failover of the other set.

**Cost.** During a backup, the guest's set needs free space of the disk's size.

**Tests.** `test_guest_writes_while_the_set_of_its_backup_hangs` and `test_backup_has_the_content_of_its_start` in `tests/e2e/test_recipe_failures.py`.
