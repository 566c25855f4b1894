# Reads failed for a minute after the media errors had ended

**Found by** `ecvol-bench campaign --media-error-overlap 12s`, with seeds 1 and 4.

**Symptom.** After media errors on three members had ended, 48,000 bad blocks returned at only 500 rows a second. Reads of the 1,000 rows ahead of that repair waited, and some failed after 2.25 s. Nothing was lost.
Earlier runs had ended with over 37,000 bad blocks (seed 1) and had two read errors (seed 15), which fits this cause; their files were not kept.

**Cause.** Each slot's repair chooses unfenced rows, and then waits for its turn in the pacer. The other slots had fenced some of those rows by then. So every window waited behind the previous one, which
holds its fence until a checkpoint. A reader has its row verified at once only if no window has fenced it.

**Fix.** A repair drops the fenced rows again after its turn. Its next pass takes those that still need it.

**Wrong guesses.** The retry interval of 16 s, and the pacer under a lack of CPU time. The `data_restored` events showed the gap ahead of the repair.

**Cost.** None is known. In the test, the last bad block returns after 0.035 s in place of 5.4 s of simulated time.

**Test.** `ReturnedRowTest.RepairsOfSeveralSlotsFailNoRead` had 20 errors without the fix.
