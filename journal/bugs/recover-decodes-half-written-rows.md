# After `recover`, a row without checksums decoded wrong bytes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An upgraded set of release 1.0.0 was still `computing` when it crashed, with p dead members and one lost data record. After `recover` and the rebuild, up to 10 blocks that nobody had written read as wrong bytes.

**Cause.** The replay [skips a row](recover-loses-old-blocks.md) that the lost record may have changed, so it can stay half written. Its parities still decoded the dead members' blocks, and no entry refuted them.

**Fix.** The recovery marks the parities of such a row as repairable, unless entries or a spare block check that row. They are computed again if all its data is present, also after a member's return.

**Cost.** Without checksums, a dead member's blocks become bad in every skipped row, also if that row was consistent, which nothing can prove. The tester's script now ends with no wrong block and about 30 bad ones.

**Second fix (J16).** With checksums, such a row lost its dead members' blocks, because the recovery ignored what the journal still had of it: the intent's parities, and the
blocks of other data records. After the load of the checksums, it now tries each parity as old and as new together with those blocks. If the missing blocks then match their entries, it rewrites the parities
to encode them and the stored data. It writes no data block, so it confirms nothing of the lost record. Replaying the decoded row would have given an unchecked block an entry.

**Third fix.** An independent tester (a model) of the second fix showed that a row was still lost if its own record survived, and a later record of another row did not.
Any lost record might have overwritten the block, so its surviving version was never tried. It now is, and the entries verify the result.

**Fourth fix.** With two dead data members and p = 2, one torn parity lost both blocks although the data record survived. The repair now tries the 254 mixtures of old and new sectors in each parity, beside an old or a new other one.
Two entries verify the result. That takes up to 1,016 decodings for each state of a row that nothing else has solved.

**Fifth fix.** Two torn parities still lost the row, even beside a single dead member, and so did torn parities with p above 2. Sectors decode independently, so the repair now decodes each combination of old and new
parities once, and keeps for each sector the results that the spare parities confirm. With fewer than p missing blocks that leaves one mixture, which the entries verify. With two missing blocks and p = 2,
it leaves up to 65,536, each of which costs one hash, and two entries verify the result. This replaces the search of the fourth fix.

**Limit: no fix is possible.** Suppose that p data members are dead, and the crash left new parities beside the old block of the lost record.
The p parities are then equations in p + 1 unknown blocks: those of the dead members, and the new value, which only the lost record held. Each of the 2^32768 new values gives another solution with the same surviving bytes,
and the entries and witnesses hold only a few hundred bits. Writing the data first exchanges the old value for the new one in that argument. Only a further copy of each write would prevent it, and that copy could be lost in the same way.

**Not built.** With p = 1, a search of the 256 mixtures would pass a wrong block in one of about 2^24 rows, because a single entry checks it. Three missing blocks with p = 3 have 2^24 mixtures.
The witnesses would avoid both problems, but only if the intent survives. The repair does not use a member that connects after it.

**Limit: written data beside torn parities.** An independent tester (a model) of the fifth fix lost one dead member's blocks in a 4+2 set, with the data block new or torn, the intent lost, and the parities both torn, or old and torn.
The search assumes that each parity sector encodes the stored or the journaled data. An old parity sector beside a new data sector encodes neither, so that sector has no candidate.
Treating the written block as an erasure decodes a sector in which both parities are old, and a new parity decodes the others, but no spare block tells these cases apart. That leaves three candidates for a sector and up to 6,561 mixtures,
which one entry of 32 bits would check. A wrong block would pass in one of about 650,000 such rows, so this was not built. `HalfWrittenRowTest.TwoTornParitiesBesideNewData*` tests that the block returns with its member.

**A second crash.** The tails pass the lost record only after the repair, so the next recovery repeats it, and a rewritten parity counts as an old one. Ten directed crashes between the parity writes lost nothing.
`CrashBetweenTheParityWritesOfTheRepairLosesNoBlock` is one of them.

**Tests.** `UncheckedJournalLossTest.HalfWrittenRowDecodesNoBlock` read wrong bytes without the first fix, `HalfWrittenRowTest.RecordBeforeALostOne*` fails without the third, `*TornParity` without the fourth, `*TornParities*` without the fifth, and their six siblings without the second.
`CheckedJournalLossTest.*` tests the first limit.
