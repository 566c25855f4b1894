# A discard gave up a table row that an absent member could complete

**Found by** an independent tester (a model) of the checksums.

**Symptom.** While the merge waited for a row of the checksum table, `bad-block discard` reported that it had left the row alone for an unreachable member, but gave it up.
In the simulator, 7,080 blocks were then bad after the member had returned and the media errors had ended.

**Cause.** The discard gives up the rows that block the merge before its windows run, since those may need space in the log. That step lacked the windows' rule for unreachable members (A5).

**Fix.** It skips a row while a member with a valid block of it is unreachable.

**Cost.** If that member cannot return, writes fail until it has been replaced and the discard has been repeated.

**Tests.** `BlockedMergeTest.Discard*`. `BlockedMergeTest.ContinuesAfterTheOperatorsDiscard` relied on the bug, and now replaces the absent member first.
