# `adopt` gave rows up without consent

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** With k − 1 members and a former disk or a copy's target that lacked rows, `adopt` succeeded without a warning. The new set was unavailable, and the disk with those rows belonged to the old one.

**Cause.** The change that let `adopt` accept a member's other disk counted disks and not rows.

**First fix, too narrow.** It examined only the members whose disks `adopt` had exchanged. Another independent tester (a model) showed that a partly rebuilt replacement
was still accepted without consent. So was a member with dirty rows.

**Fix.** If any disk of the set is not listed, `adopt` reads the state log and counts each row's valid blocks on the listed disks. At the first row with fewer than k, it writes nothing,
names the unlisted disks and requires `--accept-data-loss`.

**Cost.** One pass over the rows in memory. An independent tester (a model) of the switches measured 72 s for it on sparse 7.68 TB disks, so it now skips each range that k listed members
have without a mark, and that `adopt` takes 1 s. It also asks if the unlisted disks lack that row too.

**Tests.** `ReplacedDiskTest.AdoptionNeedsConsentIfOneOfKDisksIs*`; those of the replacement and of the member fail without the second fix. `AdoptionNeedsNoConsentIfKOtherDisksHaveTheDirtyRows` is the control.
