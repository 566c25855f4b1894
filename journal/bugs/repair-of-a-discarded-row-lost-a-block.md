# The repair of a discarded row lost a dead member's block

**Finder.** An independent tester (a model) of the discards.

**Symptom.** After `bad-block discard` on a 4+2 set, a member with intact blocks in the discarded rows died. A placeholder and both parities then had media errors
for 2 s. When the errors had ended, 16 blocks of the dead member stayed unreadable, although nobody had discarded them.

**Cause.** The verifier decoded the dead member's block from the suspect placeholder and parities, and the block's entry confirmed it. `complete_codeword` ignored
those suspect blocks and built another codeword with zeros, whereas the stored placeholder was a decoded, non-zero one. The repair stored the zeros, and so
overwrote a source of a block that no member had.

**Fix.** If fewer than k blocks define the codeword and every unknown block has `kLostEntry`, the verdict keeps the codeword that a keyed entry has confirmed.
That codeword must agree with all valid and known blocks. The repair then writes the bytes that the sources already have.

**Cost.** The verifier keeps one more codeword for a row that it decodes. It was not measured.

**Test.** `HeldWriteTest.RepairKeepsThePlaceholderThatDecodesADeadMembersBlock`. Without the fix, the read after the media errors fails.
