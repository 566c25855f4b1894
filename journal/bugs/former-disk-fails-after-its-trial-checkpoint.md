# A former disk that fails just after its trial checkpoint costs the quorum

**Found by** an independent tester (a model) of the membership. The bug is narrowed.

**Symptom.** In a 3+2 set, member 0 was rebuilt beyond a volume, and two other members were dead. The former disk returned, stored the [trial checkpoint](unwritable-former-disk-stopped-the-set.md), and died or became full 80 ms later. Another member had 200 ms of latency. The volume, which had been readable, could no longer be opened, which breaks D1. `disk online` refused the replacement, and a restart did not help. After `adopt`, and `disk replace --accept-data-loss` of the dead members, the volume read correctly.

**Cause.** With k − 1 other members, the switch's commit needs a write to both disks (M15). `restore_disk` runs `confirm_sessions` between the trial and the switch, so the window lasts as long as the slowest member's checkpoint.

**Fix.** If only the outgoing disk confirms the switch while k − 1 other members are connected, the controller reverts it. The returning disk has had no session, and a takeover from any checkpoint that names it needs k disks of the old membership, which include one with the reverting checkpoint.

With [mirrors](../mirrors.md) the trial checkpoint is gone, because the returning disk has a session before its switch. A copy's switch is reverted in the same way.

**Cost.** Reads of the rebuilt rows wait for the failure of that confirmation, which takes `absence_timeout` if the disk hangs.

**Still open.** If the controller stops before the reverting checkpoint is stored, its successor cannot tell whether the switch has ended on the dead members and the former disk. With k above p + 1 it could, because such a commit includes one of the k − 1 others. That was not tried. It would also have to exclude a lease and journal records on the incoming disk and the p absent members.

**Tests.** `FormerDiskFailureTest.RebuiltRowsStayReadableAfterAFailureDuringTheSwitch`. `FormerDiskFailureTest.SetStartsAfterACrashBeforeTheSwitchIsReverted` is an expected failure.
