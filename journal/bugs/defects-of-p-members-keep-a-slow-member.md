# A slow member delays all writes if p other members each have a sector that stays unreadable

**Found by** an independent test by a model, on 5057e4d6. It is a regression from 5.0.0.

**Symptom.** Two disks of a 4+2 set each had one such sector, in different rows, and a third ran at 2 MB/s. Of 60 writes of 16 MiB, 19 ended within 30 s, and took up to 4.9 s. With one such sector all ended, within 0.14 s each. No request failed.

**Cause.** `can_tolerate_eviction` counts each member with a defective row as wholly lost, although no row has more than one bad block.

**Fix (S7).** [The rows protect themselves](restart-forgets-unreadable-sectors.md), so the eviction ignores such sectors while one record can hold their rows: up to 255 on each member of a 3+1 set, and 85 with 10+2. Small disks have shorter records.
A member with more still counts as lost, because held rows beyond a record can [fail writes](held-rows-fail-writes-to-intact-blocks.md), and a slow member only delays them.

The first version counted only the blocks that had failed a read-back, and evicted a member that was out of sync regardless. With 600 unknown sectors on a 256 MiB disk of a 3+1 set, 5 of 25 writes then failed during 14 evictions.
The count now has the unconfirmed blocks too, and applies to every primary. None failed in two runs, and the slowest took 6.6 s.
The limit is cautious: with 40 sectors on that disk, the first version answered every write within 0.09 s, and this one keeps the member and takes up to 4.9 s. Keeping it only once held rows have stopped a tail was not tried.

**Tests.** `SlowMemberDamageTest.MemberIsEvictedBesideDefectsInDifferentRows`, `EvictionLosesNoWriteToUnknownBlocksThatNoWriteRepairs`, `SlowParityMemberTest.*`.
