# A write waits without a limit for an extent with a held row

**Found by** the simulator's seed 18, once more omissions [read their rows first](takeover-omits-writes-to-a-slow-member.md). The directed test fails without that change too.

**Symptom.** A clone's first write to an extent got no reply until an absent member returned (P4).

**Cause.** The only unused extents were those of a deleted volume. One of its rows held a write for the absent member (A12), so they could not be zeroed. The lane rejournaled the row and its tail moved, so the allocation did not count as blocked.

**Fix.** An allocation that has waited for `io_timeout` fails while any write is held. Letting released extents drop their held writes was not built: a held row of the catalog delays the zeroing too.

**Test.** `HeldRowTest.WriteThatNeedsTheExtentOfAHeldRowEndsInTime`.
