# A takeover repeated a choice of disks that could not succeed

**Finder.** An independent tester (a model) of local drives.

**Symptom.** A set served with p drives that could be read but not written. After a restart it never served again if another drive was slow, or if a copy's switch had been interrupted.
For most of the time the only controller reported that another one held the lease. With more than p read-only drives, `health` reported a standby.

**Cause.** A takeover leaves out slow, offline and outgoing disks if enough others are readable, and included them only after unreadable metadata. It took its own heartbeats for another controller's, and `EROFS` for a preemption.

**Fix.** After a failed attempt without some disks, the next has all. The attempts alternate, so a hung disk cannot block all of them. The status keeps the last failure until the checkpoint changes. `EROFS` makes a drive unavailable.

**Cost.** After one transient failure, the next attempt waits for a slow disk.

**Tests.** `StandbyTest.TakesOverWithTwoUnwritableDisksAndOneThatReadsSlowly`, `ReportsNoOtherControllerBetweenItsFailedAttempts` and `InterruptedSwitchTest.TakeoverUsesTheSourceIfAMemberIsUnwritable` fail without the fix.
`EROFS` was checked only with the tester's script. Its script for the interrupted switch missed the switch in three runs after the fix, and so showed nothing.
