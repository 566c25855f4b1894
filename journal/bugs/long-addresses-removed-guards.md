# Long addresses removed the superblock's guards together with its descriptions

**Found by** the developers (models), by reading. An independent tester (a model) had listed long addresses as untested.

**Symptom.** A superblock that exceeded its slot by one byte lost every optional field. Those included the device node (L4), the serial numbers and the lineage (M11),
and the addresses of former disks and of a pending switch (M13, M15).

**Fix.** The drives' descriptions are omitted first, and the device node never. With 32 members, a copy, 8 spares, 4 alternates and every list full, addresses of 180 bytes cost no other field.
Longer ones on such a set still do. With 255 bytes the rest fits, so the encoder's check cannot abort the controller.

**Tests.** `SuperblockTest.LongAddressesCost*` and `SuperblockTest.FitsItsSlotWithEveryListAtItsMaximum`.
