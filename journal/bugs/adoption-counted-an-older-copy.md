# `adopt` accepted rows with fewer than k blocks if an older copy was listed

**Found by** an independent test by a model.

**Symptom.** `adopt` succeeded without `--accept-data-loss`. The set never served, and the current disk that had the rows could no longer join.

**Cause.** The check of the rows ran only if a disk was missing from the list, and it matched disks by their UUID, although the assembly had rejected one as outdated.

**Fix.** One mask of the listed and current slots serves both decisions.

**Test.** `ReplacedDiskTest.AdoptionNeedsConsentIfTheDisksWithTheDirtyRowsAreOlderCopies`.
