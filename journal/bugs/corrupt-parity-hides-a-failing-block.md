# `bad-block list` and `health` omit an absent member's block that fails

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** In a row of a 4+2 set, a data block's disk was dead and both parities were corrupt. Reads of the block failed. The list was empty, and `health` exited with 1 and "tolerates 1 more disk failure", so no alert fired.

**Cause.** `Walker::list_unreadable_blocks` derives its list from the rows' marks, and counts a block without a mark as usable. A failed decoding does not tell which parity is wrong. With media errors instead, the block is listed.

**Fix.** The failed read already has a window verify its row. That window now records the blocks that it could not determine in `UndecodableRows`, and the reports include them while the row has no further block. A write of the block, the zeroing of its extent or a later window removes the entry.
The list is in memory and has at most 65,536 rows. After a restart, the next read or scrub fills it again.

**Tests.** `CorruptParitiesTest.*`.
