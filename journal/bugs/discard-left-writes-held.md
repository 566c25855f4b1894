# Writes to discarded rows stayed held while a member was dead

**Found by** an independent tester (a model) of the core.

**Symptom.** Three members of a 4+2 set had media errors in the same rows, and one of them died. `bad-block discard` succeeded, but writes to those rows stayed in the journal, and failed once they filled their budget. Health kept advising the discard.

**Cause.** The destage leaves a row with lost blocks alone while any member has a repair mark there, because those bytes may restore a block. It reads marks, not the checksum entries that record a discard, and the dead member kept its mark.

**Fix.** A discard beside an absent member also sets the row's `discarded` mark, which the destage now respects. A repeated discard sets it on rows that were given up earlier, in case a member dies later or the state log omits the mark.

**Not chosen.** Setting the mark at every discard is simpler, but a full state log drops it together with the `unreadable` marks, which keep other losses reversible.

**Cost.** One entry of the state log for each such row.

**Tests.** `HeldWriteTest.*DiscardReleasesARow*`.
