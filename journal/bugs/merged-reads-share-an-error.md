# On a local drive, one bad sector made its neighbors unreadable

**Found by** an independent tester (a model) of local drives.

**Symptom.** With p drives dead, one unreadable block of the journal region that had never been written kept the set unavailable. The advised
`recover --accept-data-loss` then undid 35 of 60 acknowledged writes.

**Cause.** After a failed read, the engine reads each block alone, and submits those reads together. The block layer merges adjacent reads of one batch
into one command, and gives its error to all of them. Every reader that splits a request was affected, not only the journal's.

**Fix.** The driver repeats a failed read of one block before it reports the error. The helper process makes that read, so it is in no batch, and two
adjacent blocks are never repeated at once, so an I/O scheduler cannot merge them either. Repeating one read at a time would be simpler, but a sector
that takes 30 s to fail would then hold all others.

**What remains.** With an I/O scheduler, another thread's read of an adjacent bad sector can still be merged with the repeated one. NVMe drives have no scheduler by default.

**Cost.** A real media error takes two reads. Reads that succeed are unchanged.

**Test.** `BadSectorTest.OnlyTheReadOfTheBadBlockFails`. Before the fix, all six blocks failed.

**A regression of this fix.** An independent tester (a model) found that a sector which fails slowly disconnected its drive, because both reads shared one timeout.
Each attempt now counts as progress (`BadSectorTest.EachFailedAttemptRestartsTheTimeout`).
