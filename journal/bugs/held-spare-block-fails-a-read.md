# One disk that held requests failed a read of a row without keyed checksums

**Found by** the simulator's seeds 63007232 and 63018634 at 79bfeab, run by a model.

**Symptom.** In a 2+1 set with one disk that held some of its requests, a partial write failed with a timeout. That breaks P7.

**Cause.** Such a row is compared with its parity, so its reader asks every member. It counted as blocked once the only outstanding read was hung, although it had k blocks.
The disk also held a write, so the read became no media error, and the session ended only after the request had expired.

**Fix.** A reader that only awaits a comparison is blocked only if it lacks k blocks. It finishes when the disk answers or loses its session.

**Rejected.** Answering from k blocks as soon as the read is hung. The spare block may still arrive and reveal a corrupt one.

**Cost.** The request takes about 4 s.

**Test.** `HeldComparisonTest.ReadOutlastsOneDiskThatHoldsItsSpareBlock`, which got the timeout without the fix.
