# The load of the checksum log cleared the mark of a wrong parity

**Found by** a code review (a model).

**Symptom.** A row of the log had a wrong parity that awaited its repair, and two media errors during a takeover. Afterwards the parity counted as valid, and stayed wrong until a scrub. No answer was wrong.

**Cause.** The loader removed all repairable marks of a row with fewer than k valid blocks, because a full state log omits the marks that tell media errors from wrong content.
Only a block that is read gets its mark again, and a parity is not read once the data blocks return.

**Fix.** The loader removes those marks only for the duration of one read. A window then verifies or repairs the blocks.

**Cost.** None. A checkpoint during that read, followed by a crash, still loses the mark.

**Test.** `LogWaitTest.WrongParityThatTheLoadDoesNotNeedIsRepaired`.
