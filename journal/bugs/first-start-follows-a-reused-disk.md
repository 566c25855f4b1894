# A controller's first start followed a reused disk to another set

**Found by** a model, as a lead without a script. A simulator test confirmed it. Another model that read the fix suspected slow disks, and three more tests confirmed the cases below.

**Symptom.** A controller without `NAME.members.json` listed a disk that had been reused in another set. While its own disks did not answer, it served that set and bound itself to it.

**Cause.** The refusal of two sets needs a readable disk of each.

**Fix.** An unbound controller selects a set only after every listed disk has answered or failed, and only if more of them belong to that set, or are recorded by it, than not.
A blank disk does not count.

| Gap in the first fix | Effect |
|---|---|
| Disks whose first read was pending did not count. | The status showed the other set, and the controller wrote a nonce to the reused disk. |
| A tie was enough. | With one reused and one hung disk listed, it served the other set. |
| Every readable superblock counted for the set, also that of the intended set's spare. | The same. |

**Wrong guess.** Pending reads alone did not lead to service, because a takeover already waited for them.

**What no controller can decide.** If more than half of the listed disks have been reused in one set, the list looks like one of that set with some dead disks.

**Cost.** A new standby needs a corrected list if half of its disks are dead and replaced. At a first start, a hung listed disk delays the search for unlisted members by its timeout.

**Tests.** `SetBindingTest.FirstStart*` and `SetBindingTest.SpareOfTheIntendedSetDoesNotCountForAReusedDisk`.
