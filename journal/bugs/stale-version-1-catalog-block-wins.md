# A stale catalog block of format version 1 won

**Found by** the authors (models), who recorded it in `catalog-integrity.md`.

**Symptom.** Before the upgrade, one write of a catalog block was lost four times: by the block and by one of its two parities, in both copies. The first start then used the old content.

**Cause.** A block of version 1 has no generation and no checksum entry, so the content that implied the fewest faults won. The old one implies two, and the new one four.

**Fix (V4).** The takeover waits for `recover --accept-data-loss` if both rows also decode to a second content that is a valid catalog block. It writes nothing to the catalog before that.
No automatic choice is possible. The disks hold the same bytes if the other parity alone has lost a write in both copies, with the two contents exchanged,
and nothing orders two contents, because volumes and extents are both added and removed.

**Cost.** One member that has lost the same write in both parities also stops the first start after the upgrade. The consent selects the content with the fewest faults, so it then loses nothing. No command selects the other content.

**Tests.** `CatalogDamageTest.Version1BlockThatLostAWriteWithOneParityInBothCopiesIsNotBelieved` and `CatalogDamageTest.ConsentToAVersion1Block*`.
