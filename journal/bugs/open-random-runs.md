# Random runs whose violations are open

Neither gave a wrong answer or lost data. The causes come from the traces and the code, and no directed test confirms them.
`ecvol-simulate --seeds SEED --trace` repeats a run only on the commit that shows it.

| Run | Violation | Likely cause |
|---|---|---|
| Seed 91012151 on f9d537d8 | P4: a reply takes 0.58 s of the 0.5 s that the simulator allows | 10+2, during transient media errors beyond p, with no redundancy left. The errors end just before the write would fail, and it succeeds 75 ms later. It is probably [the late end of an outage](late-end-of-an-outage-delays-a-reply.md). |
| 1 of about 6,000, on a build before that | On 2+1, a controller stays `recovering` and never steps down. | Two standbys take over within 1 ms, and the only disk in both quorums loses its superblock writes. Each commits a checkpoint that the other lacks, so the earlier term takes the disks for another copy of the set. |
