# An earlier discard made the loss of a row's intact blocks final

**Finder.** An independent tester (a model) of the discards, with real processes.

**Symptom.** In a 4+2 set, one data block of each of 16 rows had been discarded. The three other data blocks got transient media errors, and a read marked them. The controller crashed, the checksum log had transient errors too,
and `recover --accept-data-loss` gave the log up. After all errors had ended, the 48 blocks stayed bad through a scrub in 3 of 3 runs, and `bad-block resolve --use stored` refused.
In 2 of those runs, the controller had overwritten them on their disks without another discard. No fault had damaged their bytes. Nothing is lost without the earlier discard, the new media errors, or the log's errors.

**Cause.** The discard cleared the row's intact mark, which no later loss set again. Without entries, parity confirmed a lost block only in an intact row, so it confirmed none here, although all k + p blocks agreed.
The recomputation then gave the blocks `kLostEntry`. The repair took that for the operator's discard, and stored placeholders.

**Fix (A7).** Both facts are now marks of a block.

- A new loss in a row that is not intact gets `restorable`, under the conditions that would make a row intact. Parity confirms such a block, and never a placeholder. A discard removes the mark, and so does the replay of an intent that is newer than the state log.
- A discard gives each unknown block `discarded`. A repair stores placeholders only if all unknown blocks have it.

**Rejected.** Calling the row intact and excepting its discarded blocks. A full state log could then omit no exception, because parity would confirm that placeholder.

**Cost.** Format version 4 has one more optional mark, and a discarded row takes up to k entries of the state log instead of one. If an overflow has dropped `discarded`, a row with fewer than k valid blocks needs the discard again,
although it has checksums. An overflow drops `restorable` just before it omits or widens damage marks, and those blocks then need their entries.

**Tests.** `DiscardedNeighborTest.*`. All fail without the fix, except `ParityConfirmsNoBlockOfASecondDiscard`, which guards against a confirmed placeholder. The tester's script passes.

**Open: the placeholders have media errors too.** An independent tester (a model) of this fix discarded three blocks of a 4+2 row. All four data blocks then got transient media errors, and `recover` gave up the checksums.
The fourth block stays bad although all six blocks agree. `bad-block discard --distrusted believe` returned it, but a discard gave such blocks up in some random runs.
A lost block gets no `unreadable` mark, so a placeholder that has had a media error may be stale. Such blocks confirm nothing if one of them is all zeros, as a placeholder often is.

This was not changed. A disk that has never got the row holds zeros too, so counting them could confirm a wrong block. Giving lost blocks the mark would make `discard` believe their placeholders.
`DiscardedNeighborTest.ParityRestoresABlockBesideThreeReturnedPlaceholders` is the expected failure.

The operator's consent does not replace the spare block in these rows, because that [gave wrong answers](discard-decoded-a-mixed-codeword.md).

## Closed by [poison blocks](../poison.md)

A discarded block is poison and not lost, so its row is an ordinary one. The expected failure is the regular test `DiscardedNeighborTest.ParityRestoresABlockBesideThreeReturnedPoisonBlocks`.
