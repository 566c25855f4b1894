# The 33rd set in a line of copies keeps its original's header mask

**Found by** a code review (a model), and shown in the simulator.

**How it showed.** After 32 masks, an adopted copy got none of its own. It would then believe its original's checksum blocks on a reused disk (K10). No wrong answer was produced.

**Cause.** `set_header_mask` ignored a new mask if the list was full.

**Fix.** The new mask displaces the first, which no block in use has once the pass for the last mask has ended. If that pass is still running, the first start after it adds the mask.

**Test.** `ForeignChecksumBlockTest.CopyGetsItsOwnMaskAfterAnyNumberOfAdoptions`. It failed before the fix.
