# The eviction of a slow member loses blocks of damaged rows

**Found by** an independent test by a model.

**How it showed.** A 10+2 set had one dead disk, and 80 sectors on a second one that stayed unreadable after a write. A third disk answered in 400 ms for 15 s. Afterwards 5 to 66 blocks read as errors for good.
The scrub before that had reported 80 repaired blocks and exited with 0.

**Cause.** An acknowledged write counted as the repair of a media error, so the rows looked intact. The eviction counted only whole members, and the writes that were queued for the evicted disk were omitted without a look at their rows.

**Fix (A12, S5, S7).** [The decision](../read-back-of-repairs.md) has the options.

- A block with a media error stays in its disk's `DefectList` until a read returns it. Until then no omission may rely on it.
- A member with a block that has failed its read-back counts as lost for an eviction and in the tolerated failures. Health reports it as failing, and each retry counts as a media error.
- A window reads the rows of an evicted disk's queued writes before an omission takes their last spare block. That also covers media errors that nothing had found.
- A scrub waits for its read-backs, and counts a block that fails one as corrupt instead of repaired. It also verifies the rows of its wrong blocks a second time, which reveals a disk that loses their repairs.

**Cost.** One read for each 64 repaired blocks. An eviction that leaves no redundancy frees the journal only after its rows are read. Beside such a defective member and p − 1 lost ones, writes run at the pace of a slow disk.

**Tests.** `SlowMemberDamageTest.*`, `OneCodewordTest.WriteIsNotOmittedFromARowWhoseDamageUsesUpTheParity`.
