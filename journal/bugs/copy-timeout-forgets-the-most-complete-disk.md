# A copy's timeout forgets the most complete of a member's three disks

**Found by** an independent tester (a model) of the membership. The bug is open.

**Symptom.** In a 3+2 set, disk A died, and its replacements B and C died early in their rebuilds. A returned, the copy to C timed out, and A failed again while it caught up. B returned and became the member. After `spare_timeout`, the copy to A was cancelled, although A lacked 3,900 rows and B 22,200. When two other members died and A returned, `disk online` refused A, and a volume that A held read as `EIO`. That breaks M13.

**Cause.** `exchange_with_alternate` makes the outgoing disk a replacement whenever the member has no other, whichever disk has more rows. `update_copy` then drops the absent target while its source is still being rebuilt.

**Most promising fix.** On that timeout, keep the target as an alternate with its cursor and dirty rows, if the source is out of sync. No fix has been tried.

**Test.** `FormerDiskFailureTest.CopyTimeoutKeepsATargetWithMoreRowsThanItsSource`, an expected failure. Its read succeeds if B stays detached.
