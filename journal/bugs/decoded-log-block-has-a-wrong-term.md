# One lost write beside a dead disk costs all checksums

**Found by** `ecvol-simulate`, run by a model: seed 70037247 of 894355b.

**Symptom.** In a 3+2 set, one disk was dead and another lost writes, and the controller crashed several times. The last takeover gave the checksum log up, although only p members were faulty.
The parity alone could not locate the stale blocks, so blocks of volumes became bad, and writes to their rows were held. Depending on the dead member's state, the takeover waits for `recover --accept-data-loss` instead. No read returned wrong bytes.

**Cause.** The term of a log row is not recorded, so the loader first accepts any term, and takes the highest one of the row's data blocks. Term 2 had written the row and crashed before its checkpoint.
Term 4 wrote the same records with the same serial, and one disk lost that write. Its stale block differed only in the term and the CRC. The dead member's block was decoded from it.
A CRC is linear, and for this coefficient of the code, the decoded block had a valid CRC and term 8. The loader took 8 as the row's term, and rejected every stored data block.

**Fix.** While the term is unknown, `solve_row` requires a decoded block to have the highest term of the stored data blocks. Such a decoding then fails like any other from a stale block, and the loader repeats the read with the right term.
A fix in the loader alone would not suffice, because the accepted decoding also marks a parity that differs from it as corrupt.

**Cost.** None outside the load of the log.

**Test.** `LogDamageTest.StaleBlockOfAnEarlierTermBesideADeadMemberLosesNoChecksums`, which fails without the fix. The seed passes at 894355b with only this fix applied.
