# Damage that exceeds its metadata

## Problem

A review named three cases in which P6 might not hold, and two races. Each got a simulator test before anything was changed.

| Suspicion | Result of the test |
|---|---|
| An overflow of the state log widens damage marks | Real. With two corrupt blocks in every row of a 4+2 set, reads failed after a restart. With 6,132 lost blocks, 16,349 failed. |
| A replacement inherits its predecessor's distrust | Real. Good blocks of the new disk failed once a table row was lost beside two dead disks. |
| Nothing checks a block while its checksum is recomputed beside p lost members | Beyond p twice: in a row of the table, and in the block's own row. With p losses in every row no checksum is lost. |
| A clean stop does not wait for the repair of a catalog row | Real. The stop recorded empty journals, and the row stayed half repaired. |
| A row of a copy is marked while its home write is outstanding | Real. Two writes of one block were outstanding. The repair of a wrong parity in a row without checksums had the same fault. |

## The overflow

| Option | Verdict |
|---|---|
| Widen, as before | Widened marks of several members meet in rows that have at most p wrong blocks, and the repair then gives those rows up. |
| Widen to a new mark that the checksums can refute | Every reader and the window would need a fifth state, for what the checksums already say. |
| Let a matching checksum override a lost mark | It does nothing for the marks that make a block invalid. |
| **Omit partly damaged groups, and scrub after the restart** | Chosen. A block that fails its checksum needs no mark to read as an error. |

Groups that are damaged whole are still recorded, so the loss of a member stays exact. The catalog is loaded without the checksums and an
incoming disk is never read, so their marks are still widened, as are all marks while any row lacks its checksums. The recomputation used to
give a lost block the checksum of its garbage. It now gets an entry that fails.

## A lost table beside p lost members

Failing every block that nothing can check would rule out the wrong answer. But one flipped bit in the log beside two dead disks would
then cost good data, and a wrong answer needs a second, independent excess in the block's own row. So those blocks are still believed.

Using a surviving entry to settle a row that contradicts its parity was rejected too. If the entry is outdated and both parities have lost
the last write, it confirms the old data.

The distrust moved from the checksum table to the validity marks, because a replacement resets those in the checkpoint that records it.

## The copy's row

A dirty mark promises that no write of the block is outstanding, so a window may write it at once. Skipping every dirty row that is in the
overlay would keep a copy from ending under a block that is written all the time. The incoming disk now gets a bad mark, as a member does:
its repair waits until the block has left the overlay, and a new write of the block removes it.
