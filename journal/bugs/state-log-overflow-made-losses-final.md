# An overflow of the state log made bad blocks final

**Found by** the project's own documents, which listed it as a limit.

**Symptom.** In rows without checksums, bad blocks never returned after a restart if their marks had filled the state log. The blocks around them stayed bad too.

**Cause.** The log first dropped the marks of intact rows. Without one, a lost block may be a placeholder, so its parity cannot verify it.

**Fix.** On an overflow the log records every row as intact, except in the extents that have a lost block in a row that is not. Each later loss of that kind is logged as an exception.

The log also dropped the marks that tell a media error from a block that was never written, and then widened the repair marks. A row with a zero block, or with an absent member, stayed bad.
It now omits what a read finds again without a checksum: the repair mark of an unreadable block, and the lost mark of an invalid block in an intact row. A scrub follows the restart. If such a mark stops
being redundant, it is logged again. Media errors therefore widen nothing.

Without checksums, only its lost mark tells a placeholder from data, so the marks of discarded blocks were still widened to blocks that the operator had not given up.
While any row lacks checksums, the discard now encodes a snapshot first, gives up only as many rows as certainly fit beside it, and repeats that. Once half of the space is used, it fails and asks for an overwrite or a trim, which also ends a held write.
That limit first omitted the sets whose checksums were being computed. There a discard also restores rows, so with a full log it goes on to those, and fails only if it has restored none.

**Open: no complete fix is possible.** Blocks that contradict their parity get marks without any consent. If these exceed the log, they are widened, and the blocks around them read as errors after a restart.
By calculation, that takes about ten million scattered blocks on disks of 7.68 TB.

When the member of such a block is replaced, the new disk gets the decoded value, which may be the wrong one. The row then has the same bytes as an intact row with that value, and only its mark says that a read must fail.
Any subset of the rows can be in that state, so an exact record needs a bit for each row: 234 MB on such disks, for a log of 64 MiB. A set without a checksum table has no other space. A shorter record
omits marks, which gives wrong answers, or adds some, which gives errors.

| Partial fix, not built | Drawback |
|---|---|
| Omitting the marks, or setting none once the log is full | A read reveals the contradiction only while the block's member is present. Without it, the read returns the decoded value. |
| Logging the groups as intact, so that a window verifies them by parity | The same, because k + 1 blocks agree without that member. |
| Clearing the marks of a row whose n blocks all agree | It believes the decoded value after a replacement. Leaving that block unwritten would need a repair mark, which overflows in the same way. |

**Cost.** The snapshot of an overflowing log encodes its marks twice, and visits each extent that has a lost block. Not measured. `bad-block list` is incomplete until the scrub has ended.

**Tests.** `WidenedMarkTest.*` and `SnapshotBuilderTest.Overflow*`. `WidenedMarkTest.BlocksBetweenCorruptOnes*` is the expected failure.

## Closed by [poison blocks](../poison.md)

An overflow drops the marks `lost` and `contradicted`, and a read finds the contradiction again. That is the first partial fix above, with its drawback: once the mark is dropped and the block's member is gone, a read returns the value on which the other k + 1 blocks agree, as it would if no scrub had run. The discard has no limit any more. The expected failure is a regular test.
