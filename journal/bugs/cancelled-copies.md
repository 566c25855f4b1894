# A cancelled copy restarted, or prevented a later one

**Found by** independent testers (models) of the membership and the recovery.

**Symptom.** The cancelled copy of a failing member took another spare after a restart. A member whose manual copy had been cancelled while it was healthy was not copied when it began to fail.

**Cause.** The cancellation was held in memory, and was recorded whatever the member's state.

**Fix.** Format version 4 stores it in the member's record, and only a failing member's cancellation sets it. `disk clear-errors` resets it.

**Cost.** None.

**Test.** `SpareUseTest.OnlyTheCancelledCopyOfAFailingMemberStaysCancelled`.
