# Ordered destage

## Problem

An intent holds the new parity of its rows. For 10+2 that is 2.5 of the 6.4 to 8.9 blocks written for each random 4 KiB write,
and bytes written decide how long the drives last. The design's alternative writes parity before data and keeps only a witness
in the intent. Commit `b0d6585` has it behind `engine.ordered_destage`. It is not in the tree; the last section says why.
[A later design](witness-intents.md) removes those objections and is the default.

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
| That delay harms nothing | A freed extent could get its next volume while its old rows are in the overlay. Found by review. The default design had the same race, which `dd7d04d` fixes. | Freeing waits for the removal |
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

## Test results

`ECVOL_SIMULATOR_ORDERED_DESTAGE=1` turns the switch on for `ecvol-simulate` and `simulator_test`. About 15% of the seeds have
p > 2 and order nothing.

| Base | Run | Result |
|---|---|---|
| 979d9f9, first version | Seeds 1-13000 | 1 failed: 8845, unavailable during the switch to a copy. The trace matches the bug that 376c1b4 fixes. |
| c7ce281, with a new check that recovery restores every parity | Seeds 20001-30000 | 1 failed: 28122, described above |
| c7ce281, with that fix | 1,308 seeds from 28001 | Passed |
| e4f0d5d | Seeds 40001-48000: 3.1 million ordered rows, 88,918 recovered, 16,783 of those with the whole row read | Passed |
| e4f0d5d | All 256 tests of `simulator_test`, and `cache_test` | Passed |
| 2abcd47, then ae4f91f | 361 seeds from 50001, then 52001-53000 | Passed |
| 979d9f9 | Five mutations, one for each guard | All detected; two only by a counter. Not repeated after the fix for 28122. |
| Real processes, 3+2, 126 faults, at nice 19 on shared CPUs | Two campaigns | No wrong data, but **both failed P4** (replies of up to 9.8 s, and errors). In the second, a probe at the same priority stalled for up to 3.5 s, also just before the violations; the first had no probe. |

- The crash-point tests run with and without the switch, for 2+1 and 3+2 with every set of missing disks. A new one destages a row
  twice and crashes twice. `parity_solver_test` covers every changed set, erasure and mixture of sectors up to 6+2.
- **The new check was narrowed after seed 28122 failed it.** It exempts runs that recovered a freeing extent, besides runs with more
  than p media errors in a row. Nobody else has reviewed that. In the 8,000 seeds, 265 parity blocks were marked bad in such runs.
- Not run: ASan, TSan, the fuzzers, the end-to-end tests, and a restart that changes the switch.

## Speed

Three runs of each side in turn, by the method of `cpu-placement.md`, on a host that took up to 3 of the 32 CPUs.

| Measure | Parity in the intent | Ordered |
|---|---|---|
| Bytes written per tenant byte at 150,000 writes/s | 9.02, 9.00, 8.97 | 6.64, 6.65, 6.65 |
| The same at the sustained rate | 7.21, 7.43, 7.46 | 5.37, 5.48, 5.29 |
| Sustained writes/s, thousands | 216, 199, 194 | 219, 215, 225 |
| Rebuild under the uniform load with a floor of 1.4 GB/s, GB/s | 0.53, 0.52, 0.59 | 0.64, 0.74, 0.71 |
| Write p99 meanwhile, ms | 4.9, 4.9, 5.2 | 4.6, 3.5, 4.0 |
| Takeover under load, s | | 0.94, 0.97, 0.95 |

## Decision

It writes 26% fewer bytes and rebuilds about a third faster, and it is **not adopted**. It has not passed the fault campaign, it has
had no independent review, and one rare bug took over 20,000 seeds and a new check to show. It also turns "p losses and a latent
media error in a row in flight" from a survivable case into an outage of the whole set or a lost block. As a switch it would add
a record to the frozen format that the same reasons advise against using. Adoption needs a clean campaign, a TSan run, 100,000
seeds and a feature flag in the superblock.
