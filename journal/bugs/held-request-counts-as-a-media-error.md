# A held or refused request counts as a media error

**Found by** fresh simulator seeds.

**How it showed.** While p members were lost, blocks read as errors although no disk had a faulty sector.

**Cause.** The controller infers a media error from reads that hang, and from reads that are outstanding when a session ends. A full disk ends its session at every write, which blamed the outstanding reads.

**Fix (S6).** A session that ends because the disk has refused a write blames no read. A wrongly blamed block is read again after 16 absence timeouts, and no longer 64 or more.

**Still open.** A disk that holds three consecutive reads of one block, and answers later requests, gives the same answers as one with a hung sector. The block then reads as an error until a held read ends or the block is retried.
Nothing is lost, because no window overwrites an unknown block. More attempts would only make the case rarer, and each adds two absence timeouts to the reply for a real hung sector.
A write that fails with `EIO` on a local drive, or closes the connection, still counts against the outstanding reads.

**Cost.** None.

**Tests.** `IntactBlockTest.RefusedWriteBlamesNoOutstandingRead`. `IntactBlockTest.BlockIsReadableAfterThreeHeldReads` is the expected failure.
