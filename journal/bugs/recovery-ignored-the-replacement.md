# A restart during a former disk's catch-up needed consent, if p members had died under writes

**Finder.** An independent tester (a model) of the clients' record.

**Symptom.** A disk was replaced, p other disks died while a client wrote, and the first disk returned. After a restart, the set waited for `recover --accept-data-loss`, although all other disks were intact.

**Cause.** The member's untrimmed fragments were on the replacement, and the tails cannot pass them in that outage. Recovery scanned only the members, and counted p + 1 that might hide a record.

**Fix (J7).** The checkpoint lists every disk that has left a member since the tails last passed, whatever role it has now. Recovery reads them without a session
if the members leave a journal's end in doubt. A disk that becomes the member again keeps its used segments. `copy_finished` calls the source removable only once it has left that list.

A disk that left in an earlier term hides no record of the current one, so a restart after `recover` does not ask for it again.

**Failed attempt.** The first fix scanned only the incoming slot, whose `has_lost_fragments` then had the opposite meaning of a member's. An independent tester (a model) of that fix showed three gaps:
a crash at `disk_restored`, a copy of another member that kept the replacement waiting, and a crash within 100 ms of `copy_finished`. In the last, the copy had overtaken the catch-up of its source, which was therefore not drained.

The second fix at first logged `copy_finished` when a former disk returned after `disk cancel`, which another tester (a model) found. `ReplacedDiskTest.SecondReplacementKeeps*` checks that.

**Cost.** A failover before the tails pass omits that event. Up to eight more scans, in a recovery that would otherwise wait. A ninth change of disks before the tails pass makes its member count as a loss until they do.

**Tests.** `UnscannedDiskJournalTest.*` and `FinishedCopyJournalTest.*` failed with the first fix alone. Of `OtherDiskJournalTest.*`, `ReplacementSuppliesTheFragments` failed without the fix.
