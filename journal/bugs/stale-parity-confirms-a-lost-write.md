# A parity that has missed a write confirms a stale block

**Found by** an independent test by a model, once in 197 episodes. 43 repetitions did not show it again.

**Symptom.** One disk of a 3+1 set lost 300 writes while another died, was replaced and returned. Three blocks then read as their content from before writes that had been acknowledged during both faults.

**Trace.** The logs show `checksums_lost` 32 times within 1.1 s of the second fault, because rows of the table had the same two losses. The stale reads came after the former disk had become the member again, and after `checksums_complete`.
The logs do not name the rows of the three blocks, so the cause is inferred from that order and from the code. The simulator then showed the same wrong answer at the first attempt.

**Cause.** A write changes a data block and the parity. One was omitted for the dead disk, and the other was lost. The catch-up could not decode the row, and turned the dirty mark into a repair mark, which makes a block *doubtful*.
`count_confirming_blocks` counted doubtful blocks if all k + p blocks agreed. They did, because the row held the whole old codeword. The walk then computed new checksums from it.

The row of the table and the block's own row each had more than p losses, which the [limits](../../docs/promises.md#limits) exclude. But the controller had recorded the missed write, so it could have returned an error.

**Fix (K11).** The exception is deleted: a doubtful block is never evidence. No test depended on it.

**Cost.** Take a row that has lost its checksums, and has no spare block besides one that was wrongly taken for corrupt. Its blocks now stay bad until `bad-block discard` believes them.

**Test.** `StaleEvidenceTest.*`.
