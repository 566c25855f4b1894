# `--force` held the membership's lock while it watched a disk

**Found by** a reviewer (a model).

**Symptom.** `disk replace --force` and `disk add-spare --force` watch a foreign disk for one lease duration of its set, up to 60 s. Meanwhile no spare, former disk or finished copy
could become a member, and other disk commands failed after `io_timeout`.

**Fix.** `watch_forced_disk` runs before the lock is taken. Under the lock, the claim requires the superblock that was watched, both before and after the reservation.

**Cost.** A refusal for another reason comes only after the watch. A spare may replace the member during the watch, and is then replaced in turn.

**Test.** `ForcedReplacementTest.WatchOfAForeignDiskDelaysNoOtherChange`.
