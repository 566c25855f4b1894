# A dead copy kept a spare unused

**Found by** an independent tester (a model) of the membership.

**Symptom.** The source of a copy died with unrepaired blocks, and the target died too. No spare replaced the member, and `disk replace` demanded `--accept-data-loss` although every row was decodable.

**Cause.** `has_required_blocks` took the member's own repair mark for damage that only its other disk could repair. A dead member's marks are never cleared.

**Fix (M13).** Those marks do not count while k other members are connected and in sync. Lost marks and the other members' marks still do.

**Test.** `ReplacedDiskTest.DeadCopyIsNotKeptForARowThatTheOtherMembersCanDecode`.
