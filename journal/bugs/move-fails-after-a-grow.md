# The documented move failed for a guest whose disk had been grown

**Found by** an independent tester (a model) of the clients, with `qemu-system-x86_64` and the printed arguments.

**Symptom.** The recipe exited with 1 after the switch, and the outdated volume stayed open and undeleted. No data was lost.

**Cause.** `close_old_volume` expected one remaining NBD node. A grown guest has two: the grow's connection and the start notification.
The earlier test of this case passed because its guest had no start notification.

**Fix.** The function closes every node of the old volume. It has no cost.

**Test.** `test_move_succeeds_after_a_grow` now opens the printed start notification. It fails with the earlier recipe.
