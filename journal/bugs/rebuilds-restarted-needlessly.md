# Members were rebuilt from their first row although their disks were attached

**Found by** an independent tester (a model) of the membership, and by a fresh simulator seed.

| Symptom | Cause | Fix |
|---|---|---|
| Members that exchanged addresses with spares or alternates were rebuilt in full. | Only the slots' addresses were searched, and a spare counts as blank. | The search includes those disks' addresses, and they get the vacated ones. A takeover reads them if it lacks a quorum otherwise. |
| A second replacement discarded a nearly complete first one. | The member kept one alternate, and the dead original had more current rows. | The members share the alternate slots of the state log, so one member can keep several disks. |

**Failed attempt.** The first fix kept the disk that had served last. A later tester (a model) showed the other side of that choice:
the first replacement dies at 55%, and the original then returns and is ignored. While both are unreachable, nothing tells which will return. That rule now applies only if all four slots are taken.

**Cost.** A spare that hangs delays the search for a displaced member by `absence_timeout`.

**Tests.** `SpareUseTest.MembersThatExchangeAddressesWithSparesKeepTheirRows` and `ReplacedDiskTest.SecondReplacementKeepsTheFirstInPlaceOfTheDeadOriginal`.
`ReplacedDiskTest.OriginalReturnsAfterASecondReplacement`, `ReplacedDiskTest.NoSpareReplaces*` and `SecondSpareTest.*`.
