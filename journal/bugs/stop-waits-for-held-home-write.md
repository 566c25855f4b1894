# A stop waited 19 s for a held home write

**Found by** an independent tester (a model) of the clients' history. No release had it.

**Symptom.** After SIGTERM, nobody served any volume for 19 s if a [damaged row held a write](held-home-write-stops-all-writes.md) for an absent member.

**Cause.** The drain waits for that row, and the test for a blocked drain did not know this reason.

**Fix.** A held row ends the drain like an undestageable one, and the next controller recovers the journal.

**Test.** `HeldHomeWriteTest.StopDoesNotWaitForTheMember`.
