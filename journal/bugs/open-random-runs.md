# Random runs whose violations are open

**Found by** the [sweep of 5.0.0](../verification-of-version-5.0.0.md#random-runs). None gave a wrong answer. The causes below come from the traces and the code, and no directed test confirms them.
`ecvol-simulate --seeds SEED --trace` repeats a run until the engine changes, so write its directed test first.

## Seed 91002367: blocks stay bad after transient media errors

On 3+2, two rows of the checksum table are written to exactly k members, because two are absent. Before those have caught up, four of the five disks get transient media errors, and the controller crashes.
When the errors have ended, all five blocks of each row are readable, but the successor gives the rows up (`checksums_lost`) without consent.
Volume blocks that went bad during the errors then stay bad, and writes to their rows time out.

**Likely cause.** After the errors, a current and a stale block are both suspect. With fewer than k other blocks, `RowVerifier::add_candidates` needs k + 1 that agree, and only k do.
The write versions in the table's blocks might identify the right k. It was not checked whether 4.0.0 does the same.

## The other seeds

| Seed | Violation | Trace |
|---|---|---|
| 91012151 | P4: a reply takes 0.58 s of the 0.5 s that the simulator allows | 10+2, during transient media errors beyond p, with no redundancy left. It ends 75 ms after the errors. |
| 91027942 | P5: a copy is cancelled early | 2+1. A controller that was cut off cancels a copy, returns to its target as a former disk, and then cancels the copy in the other direction at once. |

## Seen only on builds before the last merges

These have no seed on the current engine, and nothing has fixed them.

| Runs | Violation | Likely cause |
|---|---|---|
| 2 of about 6,000 | `checksum_error` and `data_lost` for blocks of a deleted volume, until their extent is zeroed. No volume's data is affected. | `ActiveSet::load_catalog` starts the walker while the catalog is unreadable, so a half-zeroed extent counts as allocated. |
| 1 of about 6,000 | On 2+1, a controller stays `recovering` and never steps down. | Two standbys take over within 1 ms, and the only disk in both quorums loses its superblock writes. Each commits a checkpoint that the other lacks, so the earlier term takes the disks for another copy of the set. |
| 1 of 250, with a harsher load of disk commands | A block stays bad after all disks have returned. | A table row with more than p losses is given up although an absent former disk has its block. Waiting for such disks kept the recomputation from finishing, because most are dead. |
