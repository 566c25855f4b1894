# `adopt` gave rows up without consent

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** With k − 1 members and a former disk or a copy's target that lacked rows, `adopt` succeeded without a warning. The new set was unavailable, and the disk with those rows belonged to the old one.

**Cause.** The change that let `adopt` accept a member's other disk counted disks and not rows.

**Fix.** `adopt` reads the state log. If such a disk lacks rows and fewer than k listed disks are complete, it writes nothing, names the unlisted disk and requires `--accept-data-loss`.

**Cost.** It also asks if several incomplete disks lack different rows.

**Test.** `ReplacedDiskTest.AdoptionNeedsConsentIfOneOfKDisksIsAFormerDiskWithDirtyRows`.

**Still open.** Another independent tester (a model) showed that a partly rebuilt replacement is accepted without consent, because `check_missing_rows` examines only the members whose disks `adopt` has exchanged.
By the code, the same holds for a member with dirty rows. The fix is to examine every listed member that is out of sync; it was not tried.
`ReplacedDiskTest.AdoptionNeedsConsentIfOneOfKDisksIsAPartlyRebuiltReplacement` is an expected failure.
