# Open: a replacement stays `rebuilding` while the merge is blocked

**Found by** an independent tester (a model) of the checksums.

**Symptom.** The merge [waits for an unreadable table row](rebuilt-rows-stay-bad-without-their-checksums.md), and writes have filled the log and the journal. A replacement is rebuilt to its last row,
but stays `rebuilding`. `bad-block discard` ends that. With a journal that is not full, the replacement got in sync.

**Cause, by reading.** `Membership::update_member` waits until the journals' tails have passed the fragments that the former disk held. The tails do not move while the log is full.

**No fix was attempted.** Those records do lack a fragment, so `in_sync` would overstate the redundancy. A fix has to write the fragments again, or let the merge pass the row.

**Tests.** `BlockedMergeTest.RebuildEndsWithAFullJournal` is the expected failure. `BlockedMergeTest.DiscardAfterAReplacementEndsTheFailureOfWrites` shows the operator's remedy.
