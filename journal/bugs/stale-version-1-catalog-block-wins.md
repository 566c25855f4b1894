# A stale catalog block of format version 1 wins

**Found by** the authors (models), who recorded it in `catalog-integrity.md`.

**How it shows.** Before the upgrade, one write of a catalog block was lost four times: by the block and by one of its two parities, in both copies. The first start then uses the old content.

**Cause.** A block of version 1 has no generation and no checksum entry, so the content that implies the fewest faults wins. The old one implies two, and the new one four.

**Why it stays open.** The disks hold the same bytes if the other parity alone has lost a write in both copies, with the two contents exchanged. One member can hold both of those parities.
Nothing orders two contents, because volumes and extents are both added and removed. A refusal would therefore turn one faulty member, which the set must tolerate, into a damaged catalog.
The first start gives every block a generation, so only writes of version 1 are affected.

**Test.** `CatalogDamageTest.Version1BlockThatLostAWriteWithOneParityInBothCopiesIsNotBelieved` is the expected failure.
