# Blocks stay bad if long media errors cost their checksums during a rebuild

**Found by** `ecvol-bench campaign --faults 30 --seed 303 --media-error-overlap 12s --data 2 --parity 1 --spare-timeout 2s`, with 128 MiB disks and two volumes.

**Symptom.** Member 1 was being rebuilt, and members 0 and 1 had media errors for 17 s in a range that began in the checksum table. Two minutes after their end, 2,186 blocks
were still bad, and a copy had not finished. No answer was wrong.

**Cause.** Two timers gave up unreadable table blocks: the merge's after `absence_timeout`, and a repair's after `irreversible_loss_delay` if the set had no bad block yet. The rows that the rebuild had skipped then had exactly k
blocks and no entries, which a window [does not believe](windows-believed-unchecked-blocks.md).

**Fix (K7).** The merge gives up only blocks of a discarded row, and a row that may return is discarded only by the operator. For any other missing block the merge tries these, in order:

1. It takes the block from the cache, or finds that all its entries have changed or belong to free extents.
2. It keeps the region's copy and logs the changes again, in the space that the other regions of the step have left.
3. It computes the entries from their rows, if each has a spare block. The repair's timer now only requests this.
4. It waits, and health reports `CHECKSUMS_UNREADABLE`.

A repair still discards an unreadable row of the log after its delay. That loses nothing: the entries are in memory, and the row is overwritten only after a pass has freed it.

**Regression.** An independent tester (a model) of the checksums found that a write behind the waiting merge got no reply, which also kept the daemon from stopping, and that the pacer slowed the rebuild for the merge.
Such a write now fails at its deadline, a drain ends early, and the pacer ignores the full log. The tester also saw [replacements stay `rebuilding`](blocked-merge-keeps-a-replacement-rebuilding.md), and [a discard give the awaited row up](discard-ignores-absent-members-of-a-table-row.md) while its members were only absent.

**Later.** With a write version for each row, the merge [skips an unreadable row](blocked-merge-keeps-a-replacement-rebuilding.md) and waits less often.

**Cost.** While the merge waits, the log fills, all writes fail, and the controller cannot stop cleanly. That takes an uncached table block, rows without a spare block, and more changes in the region than one step can log.

**Tests.** `RebuildDuringMediaErrorsTest.*`, `TableMediaErrorTest.*` and `*BlockedMergeTest.*`.
