# A crash just after bad blocks had returned lost them

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The conversion of a set of release 1.0.0 passed unreadable rows. The errors ended, a client read the blocks, and the controller was killed. 3 to 6 of those blocks were then bad for good, in 6 of 6 runs.

**Cause.** The window queued the new entries and removed the lost marks at once. A checkpoint without the marks overtook the checksum log, so the blocks had the lost entry and no mark, as placeholders do.

**Fix.** A window that changes the entry of a restored block removes its mark only when the entry is in the log. The log may itself wait for a fence of that pass, so the wait ends after `absence_timeout`, and the next attempt finds the entry unchanged.

**What remains.** In a row without valid entries, the marks are removed after that timeout too. The row would have to become covered, and the controller crash, while the log stays behind.

**Cost.** The first read of such a block waits for a write of the log. Blocks whose entries are unchanged wait for nothing.

**Test.** `RestoredEntryTest.CrashAfterTheRestorationLosesNoBlock`, which fails without the fix.
