# Replacing a distrusted member ended its distrust

**Found by** an independent tester (a model) of the disk replacements.

**Symptom.** Two members were dead, and a third had corrupt rows in the volume and in the checksum table. `bad-block discard` refused the rows that depended on that member.
After its disk was replaced, the same command succeeded, and 762 of 2,048 blocks read with wrong content.

**Cause.** The distrust moved with the disk, but the disk's unverified bytes stayed in use. A copy stored them on the new disk, and a former disk supplied them under the distrust of the current one.

**Fix (K5).** The distrust stays with the member. A replacement ends it only if the new disk was rebuilt and not copied, the set has released the former disk, and no block is bad.
A scrub does not end it while the member has a second disk.

**Rejected.** Keeping it only while the set has bad blocks. A copy may also store unverified bytes of rows that have no lost marks yet.

**Cost.** After a copy, or a restart during the rebuild, the new disk is distrusted until a scrub. If the checksums and p members are lost before then, the discard needs `--distrusted`.

**Tests.** `*ReplacedDistrustedMemberTest.*`, `ValidityTest.DistrustLastsWhileTheSetKeepsTheFormerDisk`.
