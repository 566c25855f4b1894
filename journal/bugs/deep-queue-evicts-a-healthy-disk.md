# A deep queue evicted a healthy disk

**Found by** `OverloadTest.FloorHolds` with seed 4, traced by a model.

**How it showed.** Six equal disks were overloaded, and the journal was half full. One was left out, although it had written as many bytes as the others during its lag of 0.87 s.

**Cause.** The rule for a half-full journal compared only the last 0.1 s. One round of that disk's home writes had waited so long behind other requests, while the shorter queues had drained.

**Fix (S3).** The compared period is half of the member's lag. That is the same 0.1 s for a disk that hangs without an earlier lag.

**Cost.** A disk that hangs after a lag has built up is left out only after as long again, or when its session ends.

**Test.** That seed is now a parameter of `OverloadTest`, and failed without the fix.
