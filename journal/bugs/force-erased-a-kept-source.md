# `--force` erased the only readable copy of some blocks

**Found by** a review by a model, and shown on the real programs by an independent test.

**Symptom.** With p dead members, `disk replace --force` accepted the kept source of a finished copy. Sectors of the copy that nobody had read yet were unreadable, and their blocks were lost.

**Cause.** The claim trusted the primary's error counts, which only reads raise.

**Fix (M13).** The claim refuses a former disk with current rows while p other members are lost. Reading the whole primary first was rejected: it takes an hour, and a sector can still fail during the rebuild that follows.
The members first confirm a checkpoint, because one that has just died would count as redundancy.

**Cost.** Such a set needs another disk for its first rebuild.

**Tests.** `MirrorTest.ForcedReplacementErasesTheKeptSourceOnlyIfTheSetHasRedundancy` and `ForceKeepsAFormerDiskIfAMemberHasJustFallenSilent`. `ForceReusesAConnectedFormerDisk` asserted the erasure, and now uses a set with redundancy.
