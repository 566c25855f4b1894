# One corrupt catalog block stalls the takeover of a wide set

**Found by** three independent testers (models).

**How it showed.** On 28+4, one flipped bit in the catalog delayed a takeover by seconds, and a corrupt member kept both controllers from serving.

**Cause.** Each inconsistent row was decoded from all 35,960 choices of k blocks, on the thread that renews the lease.

**Fix.** Entries name the wrong data blocks, so only the parities are chosen. Without entries, the choices with the fewest wrong data blocks come first, and the search ends once no other codeword can be nearer. One wrong block then costs 113 decodings.

**What remains.** Three or four wrong blocks in one row without entries still need every choice.

**Test.** `RowDecodingsTest.OneWrongBlockOfAWideRowCostsFewDecodings`.
