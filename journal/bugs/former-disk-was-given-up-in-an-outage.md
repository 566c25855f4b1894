# A former disk was forgotten or overwritten while more than p members were lost

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `disk replace --accept-data-loss`, the old disk returned and was ignored. In another outage, `disk add-spare --force` overwrote the former disk that could have ended it.

**Cause.** While p others are out of sync, a replaced member is not recorded as such, and counted as complete. And only rows with damage marks made a disk required, although in an outage unmarked rows lack blocks too.

**Fix.** A member that is rebuilding keeps its former disks. While more than p members are lost, every disk with rows of an incomplete member is required.

**Tests.** `ReplacedDiskTest.DiskThatIsGivenUpWhilePOthersCatchUpIsKept` and `ReplacedDiskTest.ForceDoesNotOverwriteTheFormerDiskInAnOutage`.
