# An overflow of the state log made bad blocks final

**Found by** the project's own documents, which listed it as a limit.

**Symptom.** In rows without checksums, bad blocks never returned after a restart if their marks had filled the state log. The blocks around them stayed bad too.

**Cause.** The log first dropped the marks of intact rows. Without one, a lost block may be a placeholder, so its parity cannot verify it.

**Fix.** On an overflow the log records every row as intact, except in the extents that have a lost block in a row that is not. Each later loss of that kind is logged as an exception.

The log also dropped the marks that tell a media error from a block that was never written, and then widened the repair marks. A row with a zero block, or with an absent member, stayed bad.
It now omits what a read finds again without a checksum: the repair mark of an unreadable block, and the lost mark of an invalid block in an intact row. A scrub follows the restart. If such a mark stops
being redundant, it is logged again. Media errors therefore widen nothing.

Without checksums, only its lost mark tells a placeholder from data, so the marks of discarded blocks were still widened to blocks that the operator had not given up.
On a set without a checksum table, the discard now encodes a snapshot first, gives up only as many rows as certainly fit beside it, and repeats that. Once half of the space is used, it fails and asks for an overwrite or a trim, which also ends a held write.

**Still open.** Wrong blocks that nothing locates get lost marks without any consent, and a discard has no limit while the checksums are being computed. If these marks exceed the log, they are widened, and the blocks around them read as errors after a restart.
Omitting them would give wrong answers, and the log is finite. A placeholder cannot identify itself, because the remaining blocks of the row determine some of them.

**Cost.** The snapshot of an overflowing log encodes its marks twice, and visits each extent that has a lost block. Not measured. `bad-block list` is incomplete until the scrub has ended.

**Tests.** `WidenedMarkTest.*` and `SnapshotBuilderTest.Overflow*`. `WidenedMarkTest.BlocksBetweenCorruptOnes*` is the expected failure.
