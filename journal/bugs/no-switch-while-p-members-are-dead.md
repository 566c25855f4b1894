# A finished copy or a former disk was not used while p members were dead

**Found by** an independent tester (a model) of the membership.

**Symptom.** k attached disks held every block, and the set stayed unavailable, or the copy stayed at 100% until its source died too.

**Cause.** A switch needed k members besides the one that changes. A former disk also could not return to sync before the journal's tails had passed the fragments on its
replacement, and the tails waited for a dead member whose absence could not be recorded until then.

**Fix.** The member's two disks confirm the switch together, so k reachable members suffice. While more than p members are lost, a disk returns to sync although it still has
`has_lost_fragments`. A recovery goes on counting that flag as a possible loss.

An independent tester (a model) found two costs of the first version. On disks with 280 ms of latency, the switch outlasted the requests that waited for it. Postponing it was [wrong](slow-source-prevented-the-switch.md),
and it is now shorter. If the target died during the switch, no command accepted the intact source. `ecvol adopt` now does. Switching only after the source has failed is no option, because the source has to confirm.

**What remains.** A target that dies during the switch stops the set until that command. If the outgoing disk is dead too, p + 1 disks of the old membership are unreachable, and could serve another controller. The switch then stays refused.
With k = p + 1, a copy also [waited for a pause in the writes](copy-waits-for-a-pause-in-the-writes.md).

**Cost.** With p members dead, requests wait for the switch, which takes about 10 round trips.

**Tests.** `DiskSwitchTest.CopyBecomesTheMemberWhilePOthersAreDead`, `DiskSwitchTest.SlowDisks*`, `InterruptedSwitchTest.AdoptionReturns*` and
`ReplacedDiskTest.FormerDiskReturnsWhilePOthersAreDead`.
