# Undetermined rows hold a full journal

**Found by** an independent tester (a model) of the journal. Version 3.0.0 documented it as an exception to P7.

**How it showed.** After a crash with a full journal and two dead disks, every write failed, although no row had more than p losses.

**Cause.** One dead disk had held wrong parity. Its witnesses never match, so each row in flight waited for that disk: the replay cannot tell a wrong parity from a wrong data block.
These rows did not fit one compaction record, so the tail could not move.

**Fix.** Once the checksum log is loaded, an undetermined row is replayed if the entries confirm all its data. Its unsolved parity is marked for repair.

**What remains.** Rows with more than p losses, and such rows in a set without checksums, can still exceed one record and hold a full journal.
Writes then resume when the disks return, or are replaced and the bad blocks discarded.

**Cost.** Each retry reads the data of the undetermined rows, about once in `absence_timeout`.

**Test.** `WitnessTest.RowWithAParityThatWasWrongIsDestagedWithoutItsMember`.
