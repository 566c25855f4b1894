# A restart after the recomputation ends a member's distrust

**Found by** `LargeDamageTest.MemberOfGarbageBesideTwoDeadDisksGivesNoWrongAnswer`, when a change of the merge let the recomputation end before the test's restart.

**Symptom.** One member held only garbage, two were dead, and the checksums were lost. After a restart, `bad-block discard` believed that member, and reads returned its garbage.

**Cause.** The checkpoint stored the distrusted members only while rows were uncovered. The recomputation covers rows that it cannot check by listing their blocks as bad, and a discard decides on those later.

**Fix (K5).** The checkpoint stores them once the table has ever been damaged. Only a scrub or a replacement ends the distrust.

**Test.** `LogDamageTest.DistrustOutlastsTheRecomputationAndARestart`.
