# A held or refused request counts as a media error

**Found by** fresh simulator seeds.

**How it showed.** While p members were lost, blocks read as errors although no disk had a faulty sector.

**Cause.** The controller infers a media error from reads that hang, and from reads that are outstanding when a session ends. A full disk ends its session at every write, which blamed the outstanding reads.

**Fix (S6).** A session that ends because the disk has refused a write blames no read. A wrongly blamed block is read again after 16 absence timeouts, and no longer 64 or more.

A hung read blames no block while the disk also holds a write, because such a disk holds arbitrary requests.
A disk's first four retries of hung blocks now come after 1, 2, 4 and 8 absence timeouts, so a wrong inference lasts about as long as its cause. More early retries would use up the commands of a drive with real hung sectors.

Reads of the bad block still failed at once until that retry, without asking the disk. They now wait for a retry that is due within half of `io_timeout` (A10).

**What no fix can change.** A disk that holds every read of one block for 3.4 s, beside p lost members, is the row's loss number p + 1, and P4 requires an error for the request that met it.
Nothing is lost, because no window overwrites an unknown block. More attempts would only make the case rarer, and each adds two absence timeouts to the reply for a real hung sector.
A write that fails with `EIO` on a local drive, or closes the connection, still counts against the outstanding reads.

**Cost.** Up to four more retries for each disk with hung sectors. A read of such a sector fails after up to 2.25 s if a retry is near.

**Tests.** `IntactBlockTest.RefusedWriteBlamesNoOutstandingRead`, `IntactBlockTest.DiskThatHoldsWritesToo*`, `IntactBlockTest.BlockIsReadableAfterThreeHeldReads` and `IntactBlockTest.ReadOfABadBlockWaitsForTheRetry`.
