# An overlapping backup reverted the copy

**Found by** an independent tester (a model) of the recipes.

**Symptom.** A backup that started during another one failed, but that other one and all later ones restored wrong blocks.

**Cause.** A regression of [the tie to the last snapshot](incremental-backup-on-another-base.md): its revert of the copy preceded the creation of `data-staging`, which is the only mutual exclusion.

**Fix.** The recipe creates that volume first, at no cost.

**Test.** `test_backup_that_starts_during_another_one_changes_nothing`.
