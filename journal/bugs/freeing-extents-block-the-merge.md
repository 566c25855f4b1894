# Freeing extents blocked the merge of a healthy set

**Found by** a code review (a model).

**Symptom.** The merge waited for an unreadable row of the checksum table, the log was full, and a volume was deleted. After the absent member had returned, the merge still waited, and no extent was freed.

**Cause.** `recompute_table_block` refused a block that described a freeing extent. Such an extent becomes free only when the log has taken the record that clears its entries, and only the merge frees the log.

**Fix.** A freeing extent gets the entries 0, like a free one. Nothing checks its blocks, and a takeover zeroes it again.

**Cost.** None.

**Test.** `BlockedMergeTest.FreeingExtentsDoNotBlockIt*`.
