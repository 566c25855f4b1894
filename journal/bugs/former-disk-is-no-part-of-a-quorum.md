# A set was lost although its former disk completed k intact disks

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A replacement was cancelled or detached, and p other members died before the former disk returned. Neither `disk online` nor `adopt` accepted that disk.

**Cause.** A switch needs k members of the old membership (M15), and `adopt` accepted only members.

**Fix.** `adopt` makes a listed alternate or copy target the member, with its dirty rows, if that member is out of sync and its disk is not listed. `disk online` names that command.

**What remains.** The return is not automatic: the p + 1 unreachable disks could serve another controller. The adopted set needs `recover --accept-data-loss` unless it was stopped cleanly.

**Tests.** `ReplacedDiskTest.AdoptionAcceptsTheFormerDisk*`. The one with k disks contains the expected failure.
