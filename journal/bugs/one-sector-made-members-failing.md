# One unreadable row made three members count as failing

**Found by** an independent tester (a model) of the recovery.

**Symptom.** While checksums were recomputed, three members with one unreadable sector each reached 300 media errors in 20 s. The set then tolerated no failure.

**Cause.** A window's request counted as a media error if any of its blocks was valid. The recomputation repeats a window until its rows are known, and each repetition failed on the same sector.

**Fix.** A request that includes a block with a damage mark is not counted. A new error beside it is counted when the splits have separated the two. Testing only the requested
blocks did not help, because a request also reads the gaps between them.

**What remains.** The recomputation still repeats that window until the row returns or is discarded.

**Cost.** None.

**Test.** `SpareUseTest.RepeatedReadsOfOneUnreadableRowMakeNoMemberFailing`.
