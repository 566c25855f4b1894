# An overflow of the state log made bad blocks final

**Found by** the project's own documents, which listed it as a limit.

**Symptom.** In rows without checksums, bad blocks never returned after a restart if their marks had filled the state log. The blocks around them stayed bad too.

**Cause.** The log first dropped the marks of intact rows. Without one, a lost block may be a placeholder, so its parity cannot verify it.

**Fix.** On an overflow the log records every row as intact, except in the extents that have a lost block in a row that is not. Each later loss of that kind is logged as an exception.

**Still open.** The log also drops the marks that tell a media error from a block that was never written. Such blocks confirm a row only if all of its blocks agree, and none of them is zero,
because a new disk holds zeros too. So a row with an unreadable zero block stays bad. Keeping them apart needs a further mark in the format. An extent with a discarded block also loses its intact marks.

**Cost.** The snapshot of an overflowing log also visits each extent that has a lost block. Not measured.

**Tests.** `WidenedMarkTest.BlocksReturnAfterARestart` and `SnapshotBuilderTest.OverflowKeepsIntactRows*`. `WidenedMarkTest.ZeroBlocksReturnAfterARestart` is the expected failure.
