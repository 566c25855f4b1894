# An overflow of the state log made bad blocks final

**Found by** the project's own documents, which listed it as a limit.

**Symptom.** In rows without checksums, bad blocks never returned after a restart if their marks had filled the state log. The blocks around them stayed bad too.

**Cause.** The log first dropped the marks of intact rows. Without one, a lost block may be a placeholder, so its parity cannot verify it.

**Fix.** On an overflow the log records every row as intact, except in the extents that have a lost block in a row that is not. Each later loss of that kind is logged as an exception.

The log also dropped the marks that tell a media error from a block that was never written, and then widened the repair marks. A row with a zero block, or with an absent member, stayed bad.
It now omits what a read finds again without a checksum: the repair mark of an unreadable block, and the lost mark of an invalid block in an intact row. A scrub follows the restart. If such a mark stops
being redundant, it is logged again. Media errors therefore widen nothing.

**Still open.** Without checksums, only its lost mark tells a placeholder from data, and the log is finite. So the marks of discarded blocks that exceed it are widened, and the blocks around them read as errors after a restart.
The same holds for wrong blocks on more than p members. Omitting those marks would give wrong answers. A placeholder cannot identify itself, because the remaining blocks of the row determine some of them.
The discard could refuse to fill the log, but it is also the only end for held writes. That was not attempted.

**Cost.** The snapshot of an overflowing log encodes its marks twice, and visits each extent that has a lost block. Not measured. `bad-block list` is incomplete until the scrub has ended.

**Tests.** `WidenedMarkTest.*` and `SnapshotBuilderTest.Overflow*`. `WidenedMarkTest.BlocksBetweenDiscardedOnes*` is the expected failure.
