# Rewrites beside unreadable keys spend a snapshot's reservation

**Open.** It remains of a bug that an independent test by a model found.

**Symptom.** In a full set, a key block of the newest undo log is unreadable at a takeover, and the guest rewrites blocks whose keys it holds. The media errors then end.
A later overwrite fails under the default reserve. With an explicit reserve that covers the whole volume, the snapshot expires instead.

**Cause.** Without their keys the blocks count as unsaved, so the log saves them again. `Catalog::set_wasted_weight()` adds that waste to the reservation only if the set has the space.

**Attempts.** Letting first writes wait for the keys made one bad block stop the volume. See [duplicate keys](../snapshot-space.md#duplicate-keys).

**Tests.** `SnapshotKnownBugTest.UnreadableKeysExpireNoSnapshotWithinItsReserve` and `UnreadableKeysFailNoLaterWrite` are expected failures. Each first passes without the media errors.
