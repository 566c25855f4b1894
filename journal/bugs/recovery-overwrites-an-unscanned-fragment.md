# A recovery overwrites a fragment on a member that it has not scanned

**Found by** an independent tester (a model) of the engine.

**How it showed.** An acknowledged write read as its old content after two controller crashes and two dead disks, without any corruption.

**Cause.** A member that connected after the scan had begun kept only the segments of records with a proof of their commit. The first recovery wrote its copy of
an unproved record over the original, and crashed before a checkpoint adopted the copies. The second one took the record for a torn write.

**Fix.** Such a member keeps every live segment of the previous journal states, until the tails have passed all recovered records.

**Cost.** The member reads its segment table before it takes fragments, also if no record has a proof. That is unmeasured.

**Test.** `UnscannedMemberTest.CopiesOverwriteNoOriginalFragment`. It first passed without the fix, because the original was not in the segment that a new term takes first.

**A false lead.** In that test, a member held a fragment of a journal that its checkpoint does not list. A start with empty journals may reduce the number of lanes, and leaves their trimmed
fragments on the disks. Those are of terms before every `oldest_term`, so no scan reads them, also after the lane is added again. `RemovedLaneTest.ItsFragmentsAreOfDeadTerms` shows that.
