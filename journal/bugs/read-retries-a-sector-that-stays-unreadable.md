# A read can time out beside sectors that stay unreadable after their repair

**Found by** the simulator's random runs: seed 10374 on an unrecorded commit during the work on 6.0.0, and seed 77100361 on b32d13c1.

**Symptom.** A read timed out although its row had exactly k readable blocks, some of them on mirrors.

**Cause.** The first guess was that the reader retried a block whose repair had just removed its mark. Three directed attempts at that failed. The trace of the second seed shows those retries, but the reader had k other blocks already.
It lacked their entries: the table's row had a media error, and another member was between two sessions for a switch. The reader kept that table block as unreadable for its whole lifetime, and so needed a spare block.

**Fix.** A waiting reader whose round is blocked forgets its unreadable table blocks, and reads them again. Applied to b32d13c1 from the start of that read, it ends the read in the first round after the member's return. Seed 10374 cannot be repeated.

**Test.** `TableMediaErrorTest.WaitingReadSucceedsWhenTheEntriesAreReadableAgain`.
