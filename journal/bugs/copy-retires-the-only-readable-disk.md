# A copy to a disk with unreadable sectors retires the intact source

**Found by** an independent tester (a model) of the switches. The bug is open.

**Symptom.** With p members dead, a working member was copied to a disk with persistent media errors. The copy finished, and 326 blocks that had been readable became bad. No command accepts the source again.

**Cause.** `update_copy` takes a copy as complete without reading the target, and `switch_to_copy` keeps the source as an alternate only if the copy is incomplete.

**Most promising fix.** Keep the source as an alternate while p other members are lost, or read the target's rows before such a switch. The first also changes when `copy_finished` may be reported and when the source may be reused. Neither has been tried.

**Test.** `DiskSwitchTest.SourceSuppliesAnUnreadableBlockOfItsCopyWhilePOthersAreDead`, an expected failure.
