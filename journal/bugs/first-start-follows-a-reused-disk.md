# A controller's first start followed a reused disk to another set

**Found by** a model, as a lead without a script. A simulator test confirmed it.

**Symptom.** A controller without `NAME.members.json` listed a disk that had been reused in another set. While its own disks did not answer, it served that set and bound itself to it.

**Cause.** The refusal of two sets needs a readable disk of each.

**Fix.** An unbound controller waits while more than half of its listed disks are unreadable and are not recorded as members by the set that it sees. A blank disk does not count.

**What no controller can decide.** If half of the listed disks or more have been reused in one set, the list looks like one of that set with some dead disks.

**Cost.** A new standby whose list consists mostly of replaced, dead disks needs a corrected list.

**Tests.** `SetBindingTest.FirstStartDoesNotFollowAReusedDiskWhileTheOtherDisksAreUnreachable` and `SetBindingTest.FirstStartFollowsOneDiskIfItsSetRecordsTheUnreachableOnes`.
