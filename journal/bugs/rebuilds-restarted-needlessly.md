# Members were rebuilt from their first row although their disks were attached

**Found by** an independent tester (a model) of the membership, and by a fresh simulator seed.

| Symptom | Cause | Fix |
|---|---|---|
| Members that exchanged addresses with spares or alternates were rebuilt in full. | Only the slots' addresses were searched, and a spare counts as blank. | The search includes those disks' addresses, and they get the vacated ones. A takeover reads them if it lacks a quorum otherwise. |
| A second replacement discarded a nearly complete first one. | The member keeps one alternate, and the dead original had more current rows. | The disk that has served last is kept, unless it has less than half as many, or a damaged row needs the other. |

**What remains.** A member has one alternate, so a second replacement still forgets one of its two earlier disks. A later tester (a model) showed the other side of this choice:
the first replacement dies at 55%, and the original then returns and is ignored. While both are unreachable, nothing tells which will return. Keeping both needs a second set of marks in the state log.

**Cost.** A spare that hangs delays the search for a displaced member by `absence_timeout`.

**Tests.** `SpareUseTest.MembersThatExchangeAddressesWithSparesKeepTheirRows` and `ReplacedDiskTest.SecondReplacementKeepsTheFirstInPlaceOfTheDeadOriginal`.
`ReplacedDiskTest.OriginalReturnsAfterASecondReplacement` is the expected failure.
