# A finished copy or a former disk was not used while p members were dead

**Found by** an independent tester (a model) of the membership.

**Symptom.** k attached disks held every block, and the set stayed unavailable, or the copy stayed at 100% until its source died too.

**Cause.** A switch needed k members besides the one that changes. A former disk also could not return to sync before the journal's tails had passed the fragments on its
replacement, and the tails waited for a dead member whose absence could not be recorded until then.

**Fix.** The member's two disks confirm the switch together, so k reachable members suffice. While more than p members are lost, a disk returns to sync although it still has
`has_lost_fragments`. A recovery goes on counting that flag as a possible loss.

**What remains.** If the outgoing disk is dead too, p + 1 disks of the old membership are unreachable, and could serve another controller. The switch then stays refused. With k = p + 1
and p dead members, every record needs the source of a copy, so its switch waits for a pause in the writes.

**Cost.** With p members dead, requests wait for the switch, which takes about ten round trips. This is not measured.

**Tests.** `DiskSwitchTest.CopyBecomesTheMemberWhilePOthersAreDead` and `ReplacedDiskTest.FormerDiskReturnsWhilePOthersAreDead`.
