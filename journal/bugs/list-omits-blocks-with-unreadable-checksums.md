# `bad-block list` omitted the blocks whose checksums are unreadable

**Found by** an independent tester (a model) of the checksums.

**Symptom.** On a 4+2 set with two dead members and media errors in the checksum table, 192 of 256 sampled blocks failed. The list was empty, and health reported only `MEMBER_DOWN`.

**Cause.** A row whose table block is unreadable needs a spare block, like an uncovered row. The list examined only the uncovered rows.

**Fix.** For each damaged row of the table, the list and `unreadable_block_count` examine the rows that its missing, uncached blocks describe.
A table block counts only after a read of it has failed.

**Cost.** None without a damaged row.

**Test.** `TableMediaErrorTest.BlocksThatFailWithoutTheirEntriesAreListed`.

**The cap.** The tester's script still missed 64 of the 192 blocks, probably because the list ended at 1,000 without saying so. Without a cap, the test above finds exactly the failing blocks.
The text output now says when it has reached `--count` (`test_discard_gives_up_*`). The script was not run again.
