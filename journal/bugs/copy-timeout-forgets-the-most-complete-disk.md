# A copy's timeout forgets the most complete of a member's three disks

**Found by** an independent tester (a model) of the membership.

**Symptom.** In a 3+2 set, disk A died, and its replacements B and C died early in their rebuilds. A returned, the copy to C timed out, and A failed again while it caught up. B returned and became the member. After `spare_timeout`, the copy to A was cancelled, although A lacked 3,900 rows and B 22,200. When two other members died and A returned, `disk online` refused A, and a volume that A held read as `EIO`. That breaks M13.

**Cause.** `exchange_with_alternate` makes the outgoing disk a replacement whenever the member has no other, whichever disk has more rows. `update_copy` then drops the absent target while its source is still being rebuilt.

**Fix.** If the source is out of sync at that timeout, the target becomes an alternate with its cursor and its dirty rows, like any replaced disk.

**Cost.** One more bitmap of dirty rows until the member is in sync.

**Test.** `FormerDiskFailureTest.CopyTimeoutKeepsATargetWithMoreRowsThanItsSource`.
