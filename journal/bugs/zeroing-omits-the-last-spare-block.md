# Writes after a trim are lost beside a slow or offline member

**Open.** **Found by** an independent test by a model, as a gap in [the read before an omission](omission-read-ignores-eio.md).

**Symptom.** In a 3+1 set, one disk had 20 unknown sectors that stay unreadable after a write. Another was offline, evicted, or slow at a takeover. A client trimmed its volume and wrote it again. After the catch-up, 32 acknowledged blocks read as errors in each case, and none did without the trim. No read returned wrong data.

**Cause.** `HomeWriter` omits the zeroing of freed extents without a read, and `Validity::can_omit` protects only single rows, so a known sector does not hold it either. The absent member's blocks are then dirty. A later write to such a row finds no spare block to protect, so it is neither preceded by a read nor held (A12).

**Attempt.** The zeroed rows were read like written ones, and the zeroing was held while a damaged row needed the member. The real programs then lost no block in three runs: a trim beside an offline and an evicted member, and a deletion beside an offline one. It was not kept:

- One step of the zeroing is in flight for the whole set, so one bad sector stops all freeing until the member returns or is replaced. In a full set, the writes after the trim failed with "timeout while waiting for the allocation of an extent". A member that dies after its eviction still counts as possibly alive.
- By the code, and not measured: every freed row is read from k disks, also without any bad sector, and the member's later home writes wait behind a step that has grown on healthy disks. They hold the journal's tail meanwhile.

**Not tried.** Reading in steps beside the other home writes, and keeping only the extents with a damaged row unfreed. Those must also stay unfreed until the member has caught up, because `take_round` omits a whole range that has one dirty row.

**Test.** `SlowMemberDamageTest.OfflineMemberCostsNoWriteAfterATrim`, an expected failure.
