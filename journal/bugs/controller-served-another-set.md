# A controller served another set

**Found by** independent testers (models) of the membership and of the operator's procedures.

**Symptom.** A replaced disk that was still in `disks` was reused in another set. At its next start, the first controller followed that disk's
addresses, served the other set's volumes under its own address, and overwrote them.

**Cause.** A standby chose the set to which most readable disks belonged, and followed the addresses of the first disk that answered.
`NAME.members.json` named the right set, but counted only as a hint, and was replaced as soon as another set was seen running.

**Fix.** The file binds the controller to its set's UUID, also after an edit of `disks`, until the operator deletes it. Disks of other sets count as
unreadable. Without the file, a controller whose listed disks show two sets serves neither until it is restarted. A damaged file, or a missing one that
cannot be created, stops the start. A failed write is repeated; before, it was tried once.

| Rejected option | Reason |
|---|---|
| Accept another set if it holds all known addresses, as after `format` | Two sets' device names can be exchanged at a boot. |
| At a first start, accept the only set that has k listed disks | k of the listed disks may have been reused. |
| Write the file before serving | A stalled system disk would delay each failover. The write starts within 100 ms of the takeover. |

**Cost.** After `format` or `adopt`, a controller that has run before needs its file deleted.

**Tests.** `SetBindingTest.*` and `tests/e2e/test_members_file.py`. They replace `KnownSetTest.IsIgnoredIfTheListedDisksHoldAnotherSet`, which asserted the fault.
