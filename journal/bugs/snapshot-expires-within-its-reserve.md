# A deletion made an older snapshot expire within its reserve

**Found** by an independent test by a model, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| A middle snapshot was deleted, the set became full, and another volume's write expired the oldest one. | The compaction's copies counted against the reserve until the hidden log was freed. | The hidden entry stores where the compaction began. The extents beyond that come from the free space and are not charged, also after a takeover. |
| The newest snapshot was deleted, and an overwrite expired the only one left. | The hidden log saved every block again. | Its bitmap gets the blocks of the logs from the last listed one on. |

Reading found two more of the kind: an extent that was allocated ahead could exceed the reserve, and so could the [duplicate keys of a takeover](../snapshot-space.md#duplicate-keys) in a full set.

**Tests.** `SnapshotReservationTest.InterruptedCompactionExpiresNothingWithinTheReserve`, `DeletedNewestSnapshotSavesNoBlockThatTheOlderOneHas` and `TakeoversInAFullSetWasteNoReservedSpace`.

**Cost.** The deletion of a newest snapshot reads the keys of the log before it.
