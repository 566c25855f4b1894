# Ordered destage

## Problem

An intent holds the new parity of its rows. For 10+2 that is 2.5 of the 6.4 to 8.9 blocks written for each random 4 KiB write,
and bytes written decide how long the drives last. The design's alternative writes parity before data and keeps only a witness
in the intent. `engine.ordered_destage` builds it; it is off by default.

## Design

1. The destage does a read-modify-write, because a witness needs the old parity. For each parity block the intent holds 32 bytes:
   one changed byte (offset and new value) for each sector, and the CRC of the new block.
2. The row is published in the overlay as before, so readers, decoding and later destages see the whole new row at once.
3. The parity writes go out. The data writes are *held* until those are settled and a further checkpoint is committed.
4. The data writes go out. The row leaves the overlay when the checkpoint that trims its intent is committed.

Recovery reads the changed blocks and the parity of each ordered row (3 reads), and the rest of the row only if that is not
enough. It computes the new parity, checks the CRC, and publishes the row as an ordered one again. It writes no new record, so it
needs no journal space and may crash at any point. It does not depend on the switch.

| Case | Handling |
|---|---|
| p > 2 | Parity in the intent |
| The row has an intent that is not durably trimmed | Parity in the intent. That intent is complete by itself, so replay ignores the earlier witnesses. |
| More than half of the data changes | Parity in the intent: reconstruct-write reads much less |
| A changed block or a written parity is invalid or disconnected, or a changed block's member is being copied | Parity in the intent |
| A parity is omitted, or an unchanged block is invalid | Ordered. 91% of the rows stay ordered with one of 12 members absent. |
| A window's target is a held block (its disk was replaced after the intent) | The window skips the row, and catch-up takes it later |

**Format.** The descriptor is unchanged, and the witnesses are further payload blocks. An older release rejects that as a malformed
intent, so it cannot misread it (by reading its code; not run). A clean stop leaves no intent. There is no superblock flag, and
`tests/e2e/format_reader.py` does not know witnesses.

## Proof sketch

Invariant, while an ordered intent is the last one of its row: every valid stored sector is old or new, and if a valid parity
sector is old, all valid stored data is old.

- At the start the stored row is the old one, because every earlier intent is durably trimmed.
- Data is written only after each parity is flushed or marked dirty, and a committed checkpoint holds those marks and the
  confirmations that expose an older copy of the disk. Windows write only new content, and never a held block.
- A repeated parity write has the same content, so the invariant survives a crash in recovery.

Take one sector. The witnesses classify each parity exactly, and the new data is in the journal. Let u unchanged and c changed
data blocks be missing; at least u + c parities are left. The u blocks determine the new parity.

| Case | Solution |
|---|---|
| c = 0 | Any old parity becomes new by adding the stored and the new data. Decode the new codeword. |
| At least u parities are new | Decode the new codeword |
| All parities are old | Decode the old codeword |

For p ≤ 2, c ≥ 1 leaves u ≤ 1, so these are all cases. For p = 3 one remains: u = 2, c = 1, one new and two old parities. Its
matrix is a Cauchy matrix with one entry set to zero, **and that can be singular**. For 10+3: position 8 changes, positions 2, 8 and
9 are missing, and only parity 12 is new. So with this code there is no proof for p > 2.

| Geometry | 10+2 | 4+3 | 8+3 | 10+3 | 16+3 | 5+4 | 10+4 |
|---|---|---|---|---|---|---|---|
| Mixed cases, enumerated | 180 | 216 | 2,352 | 4,860 | 21,600 | 2,660 | 59,520 |
| Undecodable | 0 | 0 | 2 | 2 | 27 | 7 | 42 |

The proof does not use the CRC. It is there so that a false premise gives a parity block that is marked bad, and no wrong data.

## What the first wording missed

| Wrong guess | Counterexample | Fix |
|---|---|---|
| A flush of the parity is enough | The disk returns as a copy from its last checkpoint, or an omission is not yet durable | Settle, then commit a checkpoint |
| A row may be ordered again once it has left the overlay | The trim is not committed, and a disk is rolled back to before the earlier write | Rows leave the overlay after that commit |
| That delay harms nothing | A freed extent could get its next volume while its old rows are in the overlay. Found by review; no test. | Freeing waits for the removal |
| Windows may write what the overlay has | A replacement gets the new data while both parities are old | They skip held blocks |
| Only corruption fails the CRC | Seed 28122. After a recovery, windows zero blocks in a deleted volume's extents while these are destaged. Recovery counted such a block as one more erasure, and could have waited for p dead disks. | It waits only if more than p blocks are missing |

## Blocks written for each 4 KiB write

Counted on the simulated disks at 979d9f9 with this change: 10+2, default options, 1.5 GiB of stripes on each member, 8 volumes,
one second of virtual time, one run each. Headers and checkpoints are included. The blocks read are the same on both sides.

| Load | Writes/s | Parity in the intent | Ordered | Share of ordered rows |
|---|---|---|---|---|
| Uniform | 150,000 | 7.15 | 4.73 | 100% |
| Zipf-like over blocks | 150,000 | 5.26 | 3.71 | 100% |
| Uniform, one member absent | 150,000 | 6.78 | 4.83 | 91% |
| Uniform | 30,000 | 8.89 | 6.36 | 100% |
| Zipf-like over blocks | 30,000 | 7.48 | 5.64 | 100% |
| Uniform, one member absent | 30,000 | 8.49 | 6.51 | 92% |

A hot row stays ordered only if its intent is trimmed before its next destage. That takes about four checkpoint intervals, against
a `destage_delay` of 100 ms, so the share will fall when real disks lag. The counter `ordered_rows` shows it.

## Costs

- Intents, data records and overlay rows live about twice as long, which takes memory and journal space.
- A takeover reads at least 3 blocks for each row in flight before it serves, also from a slow member. Not timed.
- **Beyond p losses it is worse than parity in the intent.** If an ordered row lacks more than p blocks and one is only unreachable,
  the whole set waits for that disk or for `disk replace`. If none is unreachable, the row's missing unchanged blocks are lost. An
  intent with parity replaces three of the row's blocks, and tolerates p more.
- While a parity write stalls under M3, its batch's held blocks cannot be caught up. This relaxes R2. It takes more than p lost
  members, and ends when the disk returns. If it never does, `--accept-data-loss` may not end it; that is untested.
