# Writes after a failed switch to a former disk reach neither disk of the member

**Found by** an independent tester (a model) of the switches.

**Symptom.** In a 3+1 set under writes, a former disk returned during the rebuild, and became full or died at `disk_restored`. Another member died 0.3 s later.
The volume stayed unreadable until that member returned, although both disks of the first one worked again, and the replacement had never failed.

**Cause.** With k other members connected, the switch commits without the former disk, so `complete_switch` does not revert it. Once that disk has failed, `update_invalidatable_slots` lets writes be omitted,
which makes their rows dirty on it and on the waiting replacement. The member is out of sync throughout, so this takes p + 1 losses.

**Fix.** The replacement is a [mirror](../mirrors.md) from the switch on, so it gets every write whatever happens to the former disk.

**Test.** `FormerDiskFailureTest.WriteAfterAFailedSwitchReachesTheReplacement`.
