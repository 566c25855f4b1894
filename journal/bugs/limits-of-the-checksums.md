# Wrong blocks that the checksums cannot detect

**Found** as documented limits of version 3.0.0, by a review (a model) against the brief.

**Sets of earlier releases, until their conversion ends.** Version 1 stored no checksums, and a stale block can have the CRC-32C of version 2. The only other evidence is the parity. Among exactly k blocks, every
content is a codeword, so no fix is possible with p members lost, other than refusing every read of a degraded set. With a spare block, comparing the whole row would detect the error.
Tenants' reads now do that, like the conversion and the reconstructing writes (`UnconvertedReadTest.StaleBlockThatMatchesItsCrcIsNotAnswered`). Each read of an unconverted row therefore takes k + p disk reads; the loss of throughput was not measured.
A set of version 1 without space for a table pays that until the space is freed (`UnconvertedReadTest.StaleBlockOfASetWithoutATableIsNotAnswered`).

Refusal with p members lost was rejected. A wrong answer there takes p + 1 faults in one row, whereas p dead disks alone would then fail every unconverted block.
The only exit would be a consent to believe the same bytes.

**A wrong block passes with probability 2^-32.** No checksum shorter than the block makes that zero. Wider entries would make it negligible, but need a table of twice the size, for which a full set has no
space. That was not built. The hash is keyed, so a tenant cannot choose a collision.

Both are [limits](../../docs/promises.md#limits). Two expected failures read the stale block beside p dead members, and a third found a collision by a birthday search with the set's secret. They were removed,
because no change could make them pass. `UnconvertedReadTest.AbsenceOfPMembersDoesNotConfirmAStaleBlock` tests what remains.
