# A discard decoded wrong bytes from two codewords

**Finder.** An independent tester (a model) of the [restorable mark](earlier-discard-makes-a-loss-final.md), with real processes. No release had the bug.

**Symptom.** Under 3.0.0, a client wrote to rows of a 4+2 set that had three media errors. After the upgrade, further media errors made other blocks of those rows bad, and `recover` gave up the checksums.
All errors ended. `bad-block discard --accept-data-loss` then exited with 0, overwrote intact blocks, and served wrong bytes for up to 32 of 64 blocks.

**Cause.** Release 3.0.0 encodes a placeholder of zeros for the unreadable block in the parities, and that block keeps its original bytes. With the operator's consent, a window decoded restorable blocks from exactly k blocks,
which included both that block and such a parity. The block was either still lost, or its entry had restored it.

A row with a restorable block also kept every parity valid, as evidence for that block. Once the original block had returned, the row's valid blocks belonged to two codewords.
In a simulated set without checksums, that made three intact blocks unreadable.

**Fix (A7).**

- Only k + 1 agreeing blocks restore a restorable block by decoding, with or without consent.
- If a lost block without that mark returns, and no parity confirms it, the row loses its restorable marks. The window then invalidates the blocks that differ from its codeword.
- The codeword of a discarded row is not decoded from a lost block that is invalid. This is a precaution without a test of its own.

Believing a returned block's stored bytes does not have this fault. In a row with lost blocks that is not intact, that step decodes only from valid blocks, or checks the result with its entry.

**Rejected.** Excluding only lost, invalid blocks as sources. That misses the block that its entry has restored.

**Cost.** A discard gives up a restorable block that only k blocks decode, even if that decoding would be right. In the tester's case, it gives up two intact blocks of each row.

**Tests.** `*EncodedPlaceholderTest.*`. Without the fix, two read wrong bytes, and the third gets errors. The tester's two scripts pass.
