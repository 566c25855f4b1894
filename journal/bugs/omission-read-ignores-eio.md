# The read before an omission ignores a sector that ends the session

**Found by** an independent test by a model.

**Symptom.** A 4+2 set had a dead disk, one at 2 MB/s, and one with sectors that answer with EIO even after a write. With 3, 8, 20 and 60 such sectors, 20 s of writes lost 7, 20, 53 and 76 blocks. With media errors instead, or without the slow disk, nothing was lost.

**Cause.** EIO ends the disk's session, and becomes a media error only after several sessions (S6). `OmissionReader` counted the interrupted read as done. A defect of a member that was between two sessions did not hold a write either.

**Fix (A12, S7).** A row counts as read only if each disk has returned its block or a media error. If it has fewer than k other blocks, the read waits for the members that are in sync. A listed defect counts without a session too.

That alone traded the loss for an outage, because each eviction ended the sessions of a disk that the quorum needed:

| A slow member is kept | Failed writes in 20 s with 3, 8, 20 and 60 sectors |
|---|---|
| as before | 0, 8, 4, 23 |
| while another disk has an isolated block | 0, 6, 0, 0. A write removes the block from that list, and the simulator still had 18 evictions. |
| for 64 s after a read of such a block has ended a session (chosen) | 0, 0, 0, 0 |

Each figure is one run, and none of them lost a block. The set then writes at the slow disk's rate, and the slowest write took 4.0 s.

**Cost.** An offline or hung member cannot be kept. With 20 such sectors beside a dead and an offline member, 13 of 44 writes failed while the reads found the sectors. Before, none failed and 53 blocks were lost.

**Tests.** `SlowMemberDamageTest.EvictionLosesNoWriteToBlocksWhoseReadsEndTheSession` and `MemberIsKeptBesideBlocksWhoseReadsEndTheSession`.

**Expected failures.** `SlowMemberDamageTest.OfflineMemberFailsNoWriteBesideBlocksWhoseReadsEndTheSession` shows the cost with 16 sectors. No write failed with 8, or with 16 media errors.
