# A former disk that fails just after its trial checkpoint costs the quorum

**Found by** an independent tester (a model) of the membership. The bug is open.

**Symptom.** In a 3+2 set, member 0 was rebuilt beyond a volume, and two other members were dead. The former disk returned, stored the [trial checkpoint](unwritable-former-disk-stopped-the-set.md), and died or became full 80 ms later. Another member had 200 ms of latency. The volume, which had been readable, could no longer be opened, which breaks D1. `disk online` refused the replacement, and a restart did not help. After `adopt`, and `disk replace --accept-data-loss` of the dead members, the volume read correctly.

**Cause.** With k − 1 other members, the switch's commit needs a write to both disks (M15). `restore_disk` runs `confirm_sessions` between the trial and the switch, so the window lasts as long as the slowest member's checkpoint.

**Most promising fix.** Running the trial last would shrink the window. Only undoing an uncommitted switch would close it. Neither has been tried.

**Test.** `FormerDiskFailureTest.RebuiltRowsStayReadableAfterAFailureBetweenTrialCheckpointAndSwitch`, an expected failure. Its read succeeds if the former disk fails 5 ms earlier.
