# A discarded row stayed without redundancy

**Finder.** An independent tester (a model) of the clients' histories.

**Symptom.** Media errors on three members of a 4+2 set outlasted `bad-block discard`. After they had ended, a scrub repaired nothing, writes to the rows stayed in the
journal, and one dead disk lost 15 blocks that nobody had discarded. No release had this bug, because none had the command.

**Cause.** The unreadable placeholders were marked invalid. Their entry is `kLostEntry`, so nothing confirmed them when they were readable again. The row had fewer than k
valid blocks, and only a discard stored placeholders in such a row.

**Fix.** A repair or rebuild stores the placeholders again if every unknown block of the row was already given up and no member has a media error in it. The verifier also decodes
from invalid placeholders, because the entry of each decoded block confirms the result. That covers a disk that dies before the repair.

A row without keyed entries has no entry that proves the discard, and at first needed the command again. Its blocks now get the mark `kDiscarded`, which has [since](earlier-discard-makes-a-loss-final.md) become the only proof.

**Not covered.** A discarded row with new media errors on more than p members needs the command again, for its new losses. So does a row whose `kDiscarded` an overflow of the state log has dropped.

**Cost.** One checkpoint for each window that stores placeholders again. It was not measured.

**Test.** Both `UnreadablePlaceholderTest` cases. Without the fix, 40 and 28 blocks fail in place of the 24 discarded ones. `UncheckedPlaceholderTest.*` covers a set without checksums.
