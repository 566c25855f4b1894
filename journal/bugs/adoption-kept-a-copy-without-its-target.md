# `adopt` kept a copy whose target was not listed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The members of a set were adopted during a copy. The new set was `healthy` with a rebuild at 100%, `rebuild wait` timed out, and no other working member could be replaced until `spare_timeout`.

**Cause.** The incoming slot stayed, without an address.

**Fix.** `adopt` records that slot as offline, and the first controller cancels the copy. Removing the slot offline would leave its marks in the state log. A waiting replacement no longer resumes either.

**Test.** `DiskSwitchTest.AdoptionEndsACopyWhoseTargetIsNotListed`.
