# A block whose newer content was in the journal was reported as lost

**Finder.** `ecvol-simulate`, run by a model (seed 42005558).

**Symptom.** After a power loss during a rebuild, the set emitted `data_lost` and briefly listed a bad block. No disk had an error, and every read succeeded.

**Cause.** The parity's member connected after the replay of a half-written row. The replay did not wait for it, because the row's missing block had a newer write in the journal, and invalidated the parity.
A window reached the row before that write's destage, and could not decode the block's old content.

**Fix (A5).** The replay records the cached positions of such a row until its next destage. A window leaves the row waiting if those are its only unknown blocks.

**Rejected.** Waiting for the parity's member: if it is dead, only this replay lets the other member catch up and end the outage.

**Cost.** One atomic load for each destaged row. Not measured.

**Test.** `SupersededBlockTest.IsNotReportedAsLost`, which failed without the fix.
