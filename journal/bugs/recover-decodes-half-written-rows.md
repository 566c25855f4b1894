# After `recover`, a row without checksums decoded wrong bytes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An upgraded set of release 1.0.0 was still `computing` when it crashed, with p dead members and one lost data record. After `recover` and the rebuild, up to 10 blocks that nobody had written read as wrong bytes.

**Cause.** The replay [skips a row](recover-loses-old-blocks.md) that the lost record may have changed, so it can stay half written. Its parities still decoded the dead members' blocks, and no entry refuted them.

**Fix.** The recovery marks the parities of such a row as repairable, unless entries or a spare block check that row. They are computed again if all its data is present, also after a member's return.

**Cost.** Without checksums, a dead member's blocks become bad in every skipped row, also if that row was consistent, which nothing can prove. The tester's script now ends with no wrong block and about 30 bad ones.
With checksums only the half-written rows lose them. That cannot be fixed, because no k blocks on the disks decode them.

**Test.** `UncheckedJournalLossTest.HalfWrittenRowDecodesNoBlock` read wrong bytes without the fix.
