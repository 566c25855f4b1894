# Rewrites beside unreadable keys spend a snapshot's reservation

**The expiry is fixed, and the failed write is open.** It remains of a bug that an independent test by a model found.

**Symptom.** In a full set, a key block of the newest undo log is unreadable at a takeover, and the guest rewrites blocks whose keys it holds. The media errors then end.
A later overwrite fails under the default reserve. With an explicit reserve that covers the whole volume, the snapshot expired instead.

**Cause.** Without their keys the blocks count as unsaved, so the log saves them again. `Catalog::set_wasted_weight()` adds that waste to the reservation only if the set has the space, and the expiry ignored the rest.

**Fix.** `get_expiry_rank()` charges no waste to an operator's snapshot, whether it has space or not. Both kinds of reserve now behave alike: health warns, and the waste gets the next free space.
A bookmark and a job's snapshot still expire, because they hold nothing that is promised.

**Cost.** The write that used to end the snapshot fails, until the operator frees space, deletes the snapshot or lowers the reserve.

**Open.** Only reclaiming the duplicates would admit that write. They lie between first keys, and readers continue from a cursor, so a log cannot be compacted in place. Saving into a hidden log that is merged
when the keys return would reclaim them, but needs space for the merge, and was not built. Letting first writes wait for the keys made one bad block stop the volume. See [duplicate keys](../snapshot-space.md#duplicate-keys).

**Tests.** `UnreadableKeysInAFullSetTest.DuplicatesExpireNoSnapshotAndGetTheNextFreeSpace` and `SnapshotSpaceRuleTest.WasteWithoutSpaceReservesNothingAndExpiresNoOperatorsSnapshot`.
`SnapshotKnownBugTest.UnreadableKeysFailNoLaterWrite` is an expected failure with both kinds of reserve.
