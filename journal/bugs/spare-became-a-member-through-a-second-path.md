# A spare became two members through its second path

**Found by** an independent tester (a model) of the operator's tools, with two loop devices on one file.

**Symptom.** `disk replace` named a spare by its other device node. The drive became a member and stayed a usable spare, whose probes overwrote the member's superblocks. A second member
was then rebuilt onto it, the status said that two failures were tolerated, and two failures lost data.

**Cause.** A spare was recognized only by its address, and its writes ended only with its reservation, which covers one device node.

**Fix (L4).** `check_new_disk`, which precedes every claim and every reservation of a spare, refuses a disk with the UUID of a spare that is reserved at another address.

**Cost.** The operator has to name a spare by the address with which it was added, also for a disk server.

**Test.** `SpareUseTest.SpareIsNotClaimedThroughAnotherAddress`.
