# Writes waited 6 s for a bookmark's log after a takeover

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** With 38 volumes in a lane, and 30 GiB of changes in each since its bookmark, their first writes waited 6 s longer than the reads.

**Cause.** The log's end was found by reading its last extent, 8 key blocks at a time. Without copies, that extent holds 10 million keys.

**Fix.** Beyond 64 key blocks, a search finds the end. The skipped keys are loaded in the background.

**Tests.** `UndoLogScanTest.FirstWriteAfterATakeoverReadsFewKeyBlocks` and `TakeoverSearchTest`.
