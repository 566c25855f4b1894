# Blocks without checksum entries are served unchecked

**Found by** an independent tester (a model) of media errors. The first case was a documented limit of version 3.0.0, and a code review (a model) added the third.

**How it showed.**

- While the checksums were `recomputing` and p members were lost, a block with a flipped bit was answered without an error.
- While the checksum log loaded, a block was answered with old data if its member and one parity had lost the write and the other parity was absent.
- In a set without checksums, a lost write read as zeros. After a small trim, the scan released the extent and zeroed the parity that held the data.

**Cause.** The reader believed exactly k blocks unless their member was distrusted, and let a few reads use the parity before the log had supplied the entries.
The scan read only the data blocks.

**Fix.** A row without entries gives a result only with a spare block, and no read precedes the load of the log. The scan compares rows without keyed entries
with their parity, and pauses while p members are lost.

**Cost.** With p members lost, blocks whose entries are lost read as errors, and partial writes to their rows stay in the journal. Among exactly k blocks, a
corrupt one cannot be told from an intact one, so there is no better answer. Reads after a takeover wait for the log.

**Tests.** `UncheckedReadTest.*` and `UncheckedScanTest.*`. All three failed before the fix.
