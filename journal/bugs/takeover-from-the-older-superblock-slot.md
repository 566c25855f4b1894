# A takeover continued from the older superblock slots

**Found by** an independent tester (a model) of the clients' histories.

**Symptom.** Both copies of every disk's newer slot were unreadable for 2 s of a takeover. The set stayed unavailable for good, because the journal of the older checkpoint had been reused.

**Cause.** An unreadable slot counted as a torn one, and the takeover's first heartbeat overwrote it.

**Fix.** A disk whose other slot is unreadable in both copies may hide a newer checkpoint. A takeover needs p + 1 members that hide none, and writes to the others only
after that test. `ecvol recover --accept-data-loss` overrides it.

**Cost.** With k = p + 1 and p dead members, one such disk stops the takeover.

**Test.** `UnreadableMetadataTest.TakeoverWaitsForTheNewestSuperblockSlots`.
