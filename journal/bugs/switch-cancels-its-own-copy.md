# A switch of disks cancelled the copy that it began

**Found by** seed 91027942 of the simulator, on f9d537d8. A controller that had been cut off returned to a member's former disk. The outgoing disk became the target of a copy, which was cancelled 3 ms later although that disk answered again.

**Cause.** The disk kept its absence timer through the switch, and that absence had just caused the switch. So the copy was given up before its first attempt to connect.

**Fix.** A disk that becomes a copy's target at a switch starts with a new timer.

**Test.** `FailingDiskTest.AbsentReplacementThatBecomesACopyTargetGetsAWholeTimeout`
