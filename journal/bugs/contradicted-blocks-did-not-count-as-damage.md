# A contradicted block did not count as damage of its row

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The conversion of a set of release 1.0.0 found four stale blocks, and the status still tolerated two failures. After two failures, eight more blocks read as errors, and `bad-block list` omitted them.

**Cause.** The status and the list looked only at repair marks, although a contradicted block is invalid too. The row reader made the same mistake, so a write to such a row counted as an ordinary backlog and not as a held write.

**Fix.** All three count both marks. `repairable_bytes` includes the contradicted blocks.

**Cost.** None is expected, and none was measured.

**Test.** `CandidateTest.ContradictedBlockCountsAsDamageOfItsRow`.
