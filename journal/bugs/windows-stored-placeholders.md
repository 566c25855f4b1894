# Copies and rebuilds made transient media errors permanent

**Found by** independent testers (models) of damage, of histories and of the simulator's failing seeds.

**Symptom.** More than p members could not read some rows for a while. Automatic copies to spares replaced them, and the blocks stayed bad after the errors had ended.
A rebuilt disk that was absent when the blocks returned kept zeros as valid data. A copy during an outage wrote wrong parity into the checksum table, and two later disk losses
cost 3,428 blocks. Without checksums, a timer made the loss final.

**Cause.** After a delay, a window completed an undecodable row with zeros, and stored that second codeword on its target. The timers belonged to a slot, so they also hit rows that had just failed.
The restoration invalidated unread parities, but not unread data. For a row of the table, the copy took its parity from the made-up codeword and not from the disk.

**Fix.** A window stores only known blocks and copies of stored ones. The target's other blocks become repairable in place of dirty, so a rebuilt member returns to sync and a copy
keeps its source. `bad-block discard --accept-data-loss` is the only step that stores placeholders in a volume's row. The remaining timers only list blocks as bad, or leave a row of the table to the merge.
A restoration in a row that may hold placeholders of an earlier release invalidates every block that it could not compare. A write is no longer omitted from a row that needs it for the repair of its damaged blocks.

**Failed attempts.** The first discard stored its placeholders before the entries of the lost blocks were in the log. After a crash, no window repaired that row again.
Making rows of the table repairable too reported a set as healthy while a row of its log was undecodable, so they stay dirty during their timer.
A block that returned with the entry of a lost one counted as refuted, although nothing had checked it.

**Cost.** A damaged row has no redundancy, and holds a copy and its writes, until it returns or is discarded. `disk replace --accept-data-loss` now needs the discard as a second step.
A write that may not be omitted holds the journal's tail until the repair or its member's return. Rows without damage take the same path as before; speed was not measured.

**Tests.** `WaitingRowTest.*`, `TableCopyTest.*` and `OneCodewordTest.*` in `tests/simulator/one_codeword_test.cc`, and `tests/e2e/test_bad_block_discard.py`.
