# After `recover`, a row without checksums decoded wrong bytes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An upgraded set of release 1.0.0 was still `computing` when it crashed, with p dead members and one lost data record. After `recover` and the rebuild, up to 10 blocks that nobody had written read as wrong bytes.

**Cause.** The replay [skips a row](recover-loses-old-blocks.md) that the lost record may have changed, so it can stay half written. Its parities still decoded the dead members' blocks, and no entry refuted them.

**Fix.** The recovery marks the parities of such a row as repairable, unless entries or a spare block check that row. They are computed again if all its data is present, also after a member's return.

**Cost.** Without checksums, a dead member's blocks become bad in every skipped row, also if that row was consistent, which nothing can prove. The tester's script now ends with no wrong block and about 30 bad ones.

**Open.** With checksums, a half-written row still loses its dead members' blocks, which the journal never wrote. Suppose that p data members are dead, and the crash left new parities beside an old data block.
The p parities are then equations in p + 1 unknown blocks: those of the dead members, and the new value, which only the lost record held. No recovery can decode them.
If the record changed several blocks of the row, fewer dead members suffice: the tester saw the loss with three changed blocks and one dead disk of a 4+2 set.
Only a further copy of each write in the journal would prevent it, and that copy could be lost in the same way.
`CheckedJournalLossTest.HalfWrittenRowKeepsTheBlocksOfDeadMembers` is the expected failure.

**Test.** `UncheckedJournalLossTest.HalfWrittenRowDecodesNoBlock` read wrong bytes without the fix.
