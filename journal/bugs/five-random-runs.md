# Five random runs that failed in 4.0.0

**Finder.** `ecvol-simulate`, run by a model on 5a280d4. Five of 26,544 seeds from 75000000 failed. Each was traced on 7ee7441, because a change of the engine redraws a run.

| Seed | Violation | Cause | Fix and test |
|---|---|---|---|
| 75006952 | A4: two outstanding writes to one block | After a replay, a batch held a row of an extent that was being freed. The catch-up selected that dirty extent, and its fence waited for the batch. The batch cleared the dirty mark, so its home write overlapped the Write Zeroes. No volume's data was at risk, because the extent is zeroed again before it is free. | The marks are tested under the exclusive fence. `FreeRowCatchUpTest` |
| 75019958 | A task did not finish | The checksums were given up, and undestageable blocks filled the journal. `volume delete` waited for the volume's trim while it excluded all other changes of the catalog. | A deletion waits for the volume's writes first, and reserves only its name meanwhile. `BlockedDeletionTest` |
| 75025354 | An overwrite timed out | The checksums were given up, so a trim stayed undecided | [Its own file](long-trim-is-not-atomic.md) |
| 75022979 | P5: an unused spare | All four alternate slots held disks that damaged rows needed, so the spare was silently refused | A set keeps up to 8 [mirrors](../mirrors.md), and the event `spare_refused` reports that limit |
| 75003764 | P4: a reply was 0.019 s late | The checksums were given up, and an allocation waited for a blocked row until shortly before its expiry | [Its own file](late-end-of-an-outage-delays-a-reply.md) |

Three of the five began with the loss of one row of the checksum log.

**Wrong guesses.** A first fix of 75006952 passed its seed and failed 131 of 300 others. The first directed test deleted the volume within one term, and passed without the fix:
there an extent counts as allocated until its blocks are destaged. Only a takeover frees an extent whose blocks are still in a cache.

Waiting for an idle volume before its deletion changes anything would need no reserved name. But an undecided trim ends only when its volume is retired, so such a volume could never be deleted.
