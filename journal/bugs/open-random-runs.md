# Random runs whose violations are open

**Found by** the [sweep of 5.0.0](../verification-of-version-5.0.0.md#random-runs). None gave a wrong answer. The causes below come from the traces and the code, and no directed test confirms them.
`ecvol-simulate --seeds SEED --trace` repeats a run until the engine changes, so write its directed test first.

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
