# Transient media errors during the conversion lost intact blocks

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three members of an upgraded 3+2 set of release 2.0.0 had media errors for 8 s in a stripe that was not converted yet. Its blocks stayed bad until the conversion reached them, and for ever in the rows that had a block of zeros.

**Cause.** No window checked a lost block of an unconverted row against its CRC. The returned blocks therefore counted as refuted, and the conversion replaced their CRCs by the lost entry. Only the parity was left, which counts no refuted zero block.

**Fix.** An intact unconverted row is verified again as a whole when its unreadable blocks return, unless a valid block is lost, which shows that it had several candidates. A returned block that matches its CRC is not refuted, and keeps that CRC while others are unreadable.

**Cost.** None.

**Tests.** Both `UnreadableConversionTest` cases. Without the fix, three blocks stay bad in each.
