# Random runs whose violations are open

None showed a wrong answer or a loss within p, but seeds 95011015 and 95011918 ended before their last verification. The causes come from the traces and the code, and no directed test confirms them.
`ecvol-simulate --seeds SEED --trace` repeats a run only on the commit that shows it.

| Run | Violation | Likely cause |
|---|---|---|
| Seed 91012151 on f9d537d8 | P4: a reply takes 0.58 s of the 0.5 s that the simulator allows | 10+2, during transient media errors beyond p, with no redundancy left. The errors end just before the write would fail, and it succeeds 75 ms later. It is probably [the late end of an outage](late-end-of-an-outage-delays-a-reply.md). |
| Seed 95016474 on e5dc5c63 | P4: a reply takes 0.55 s | It comes during [media errors beyond p](late-replies-during-long-media-errors.md), while a failing member is copied. |
| Seed 95011918 on e5dc5c63 | The overwrite of a bad block fails | 4+2, after losses beyond p. The lane was probably at its limit of held blocks (J15). One row left it 12 ms before the write expired, so the checker no longer saw that cause. |
| Seed 95011015 on e5dc5c63 | The verification's read is aborted | Two standbys take over within 4 ms. The checker reads through the first, which the second deposes. It may be a fault of the checker alone. |
| 1 of about 6,000, on a build before f9d537d8 | On 2+1, a controller stays `recovering` and never steps down. | Two standbys take over within 1 ms, and the only disk in both quorums loses its superblock writes. Each commits a checkpoint that the other lacks, so the earlier term takes the disks for another copy of the set. |
