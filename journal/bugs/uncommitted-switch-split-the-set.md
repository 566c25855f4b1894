# An uncommitted switch to a copy split the set

**Found by** an independent tester (a model) of the membership.

**Symptom.** With k = p + 1, the controller crashed when the checkpoint of a switch had reached only p members. The next controller served on those and the
new disk. A standby later served stale data on the old disk and the other p members. Separately, `rebuild wait` succeeded before the switch was on any disk, so
removing the old disk, as the runbook says, cost one of the p failures.

**Cause.** The commit counted only disks of the old membership. A takeover that read the uncommitted checkpoint counted the new disk, which holds checkpoints
from its time as a copy. The two quorums need not intersect. The return of a former disk had the same fault. A blank replacement does not, because it gets
no checkpoint before k other members have committed it.

**Fix.** The checkpoint records the outgoing disk until a checkpoint with the switch is committed, and one switch is pending at most. Meanwhile the member counts toward a
commit or a takeover only with both its disks (M15). The status shows the copy, and `copy_finished` waits, until a checkpoint without that record is committed.

A commit by the old membership alone was considered for the checkpoints of the switch. A controller that took over during the switch could then commit beside one that
had read the later checkpoint from other disks, so both disks confirm.

The first version of that status took the copy's cursor from a field that is not kept current, and two of 3,000 fresh seeds saw it move back to 0.

**Cost.** A takeover after a crash in those two checkpoints needs the old disk if p others are dead. `ecvol adopt` starts the set without it.

**Tests.** `InterruptedSwitchTest.*` and `DiskSwitchTest.ProgressOfACopyStaysCompleteDuringItsSwitch`. `RebuildTest.ScrubStartsDuringTheSwitchToACopy` asserted `healthy` during the switch, and now asserts `rebuilding` with the member in sync.
