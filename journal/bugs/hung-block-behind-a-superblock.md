# A hung block behind a superblock kept its disk out of the set

**Found by** an independent tester (a model) of damaged data.

**Symptom.** With p members dead, the reads of one unused block of another member's superblock slot hung. The set did not start.

**Cause.** Each pair of slots was read in one request, with its padding. The timeout made the disk unreachable, and no write ever heals that block.

**Fix.** A local drive's slots are read only as far as their headers declare. A network disk is read that way, on a new connection, after the read of one pair has
timed out while the other was answered.

Reading every disk that way was tried first. It doubles a standby's requests, and the changed schedule made `DeepQueueTest.OutageEndsWritesToAFullJournalWithinTheBound`,
`BlockedStopTest.DoesNotWaitForMoreThanPHungDisks` and `TrimOverloadTest.ManyVolumesTrimAtOnceWithoutErrorsAndWritesPassThem` miss their bounds. Those misses were not diagnosed.

**What remains.** A used block whose reads hang still makes its disk unreachable.

**Cost.** Each connection to such a network disk takes one more `absence_timeout`.

**Test.** `UnreadableMetadataTest.HungBlockBehindASuperblockCostsNoMember`.
