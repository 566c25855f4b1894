# An upgrade from 1.0.0 waits if half of the listed disks were replaced

**Found by** an independent tester (a model) of drives and upgrades.

**Symptom.** `disks` listed two members, one of which had been replaced and removed. After the upgrade the set stayed unavailable until that disk was removed from the list, as the status asked.

**Cause.** Release 1.0.0 stores nothing outside the disks, so the upgrade is a first start (M14). The controller cannot tell this case from one in which the answering disk was reused in another set, and the intended set's disk is unreachable.

**Resolution.** The refusal stays, because the alternative serves another set. The changelog has the upgrade step.

**Failed attempt.** Trusting the stored addresses of the members changed nothing, because 1.0.0 has none.

**Test.** `SetBindingTest.FirstStartDoesNotFollowOneOfTwoListedDisks` requires the refusal. `SetBindingTest.FirstStartServesAlthoughOneOfTwoListedDisksWasReplaced` is the expected failure.
In both, the controller sees one silent address and one disk of a set that does not record it, so no rule passes both.
