# Verifying the catalog

## Problem

One flipped bit in the first copy of the catalog made the next start zero a volume: an extent whose volume id is not in the table
counts as deleted, and the second copy was read only after a media error. The checksum table cannot be the answer, because a set of
format version 1 has none until its migration ends, and may have no space for one.

## Options

| Option | Finds | Why not, or cost |
|---|---|---|
| Compare the copies | A difference | It does not say which copy is right. |
| A CRC in each block | Bit rot, misdirected writes | A lost write leaves a valid old block. |
| A CRC and a generation | Also a write that one copy lost | The copies are a whole number of extents apart. If that number of stripes is a multiple of the member count, both are on one disk. |
| A digest in the header, and the header's generation in the checkpoint | Everything | Three blocks in each allocation, a new dependency of the checkpoint on lane 0, and nothing for version 1. It detects, and parity is still needed to repair. |
| **Seal, both copies, and every decoding of their rows** | Everything within p wrong or missing blocks of a row | A takeover reads n/k × 2 times the catalog: 22 MiB for the largest default 10+2 set, computed from its layout. |

The last one has a single rule for sealed blocks: with at most p faults in a row, one choice of k blocks is right, so the intact
candidate of the highest generation is the newest. Choices are enumerated only for a row that is inconsistent: 66 for 10+2.

The checksum is a CRC times an odd constant. A plain CRC is linear like the code, so a block decoded from a stale neighbour with a
coefficient of 1 would be the XOR of three valid blocks, and valid itself. This was reasoned, not observed.

A version 1 block is chosen by the fewest implied faults over both rows. The first rule required a lead of two faults. That refuses a
single flipped bit on a set with one parity, where the right content implies one fault and the wrong one two. The rule is now a
unique minimum that rests on more than one block. What remains: if a version 1 block and one of its two parities lost the same write in both
copies before the upgrade, the old content implies fewer faults and wins.

## Space

Version 1 fixes the geometry, and its extent map uses all 4096 bytes. An extent index has 24 bits, so dropping its high byte frees 512
bytes for the seal. Table entries became variable in length, which gives 300 volumes about 3 KiB of attributes each, and 4096 volumes about 200 bytes.
Attributes in extents of their own were rejected: a full set could not record its write holder.

## Repair

Rewriting only the wrong block would read it for the parity update, and move the error into the parity. Rows are rewritten whole.
