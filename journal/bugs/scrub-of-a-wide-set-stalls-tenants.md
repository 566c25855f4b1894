# In a wide set such as 28+4, the scrub of a corrupt disk delayed requests by up to 30 s

**Found** by an independent test by a model, on cd0e5467.

**How it showed.** One disk of a 28+4 set had wrong bytes in unused rows of the checksum table. A scrub delayed requests by 12 to 31 s, beyond systemd's watchdog, and had not ended after 60 s.

**Cause.** No checksum points to the wrong block of such a row, so `RowVerifier` decoded up to 35,960 subsets of 28 blocks, on a foreground thread.

**Fix.** Only codewords that more than k blocks agree with count in such a row, and `list_error_patterns` finds exactly those from the syndrome. The verdicts are the same, with at most three decodings for independent errors.
A temporary test compared them with the old search on 300,000 random rows of 2+1 to 7+3 and 5+4.
Another order of the subsets would have fixed one corrupt disk, but two need a proof that no second codeword exists.

A row with keyed entries and p wrong parities had the same search. Once each of its data blocks has a value that passes, the search can only reveal a hash collision. It now assumes at most one in a row, and decodes 113 subsets.

The same scrub ends within 10 s, and no request takes 0.1 s. Before the fix, that run's slowest request took 28 s.
Two corrupt disks behave like one. Four delay no request either, but the scrub then waited about 20 s after its last row in four runs, and had not ended after 60 s in a fifth. That wait is not traced.

**Open.** The search remains where a codeword that only k blocks agree with can matter. One case is a row with a wrong parity whose CRCs of format version 2 are not converted yet, because a stale block passes its CRC.
The other is a row with an unknown data block, which needs more than p faults. The syndrome would make each subset cheaper by an estimated factor of 60, which still leaves seconds for a window, so that was not built.

**Tests.** `WideRowTest.*`, `ErrorLocatorTest.FindsThePatternsThatDecodingEverySubsetFinds`. The expected failure is `WideRowTest.WrongParityOfAnUnconvertedRowNeedsAShortSearch`.
