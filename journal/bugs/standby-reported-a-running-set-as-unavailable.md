# A standby reported a running set as unavailable

**Found by** an independent tester (a model) of 4.0.0, with p dead members.

**Symptom.** The standby briefly reported `UNAVAILABLE`, called a current member an older copy, and advised to detach the other disks.

**Cause.** It reads each disk at another time. The newest superblock named a checkpoint as confirmed by a member whose last read was older. A heuristic excused a disk that had changed recently, and failed after a short silence of the controller.

**Fix.** A disk counts as an older copy only after a read that started when the standby already knew of that checkpoint. Comparing with the time of the newest superblock would not do: under load that changes faster than the standby polls, so a real older copy would never be reported.

**Test.** `StandbyTest.ReportsNoOutageBesideAControllerWithTwoDeadDisks` failed in 3 of 3 seeds without the fix.
