# `fleet server maintenance` can approve too much

**Found by** an independent test by a model, on cd0e5467.

| Symptom | Cause | State |
|---|---|---|
| With the third controller stopped, `maintenance s2` and `maintenance s1 --yes` both said "may stop". The set was then down. | Nothing records a maintenance. It only takes members offline, so the standby on s2 counts as ready. | Fixed for a server with members: it is in maintenance if all of them are offline. The command then names the successor. `FleetPolicyTest.ControllerOnAServerInMaintenanceDoesNotCountAsRemaining`, `test_controller_on_a_server_in_maintenance_neither_counts_nor_takes_over` |
| Only rank 2 passed the hand-over's check. Rank 1, which lacked a link, took over and left the set without redundancy. | The hand-over names no successor, so the ranks decide. | Fixed: the checkpoint [names the successor](../choice-of-the-successor.md), and `ok-to-stop` counts only a standby that reaches the members. `PartialPartitionTest.HandOverSelectsTheStandbyThatReachesEveryMember`, `FleetPolicyTest.ApprovedStopLeavesAControllerThatReachesTheOtherMembers` |
| Two concurrent `maintenance --yes` both said "may stop" for the last two controllers. | Each checked before the other had taken its members offline. | Fixed: each checks again afterwards. `test_concurrent_maintenances_keep_a_controller` |
| With p members dead, `ok-to-stop --yes` approved the stop of a failing member's server, and requests failed. | `tolerated_failure_count` omits a failing member and ends at 0, so that member's loss seemed free. | Fixed: the other servers must have k members in sync. `FleetPolicyTest.StopOfAFailingMemberNeedsKOtherMembers` |

**Open.** A server that has controllers and no member leaves no record. That needs a stored maintenance, which has not been tried. Distrusting every such server would refuse each stop in a pod with separate controller machines.

A later independent test showed a second gap of that record, in 3 of 3 runs. The server in maintenance had the only blank drive that answered, so a dead server's member was rebuilt on it.
It then had an online member and no longer counted as in maintenance, and its approved stop took the last redundancy. A stored maintenance would close both. This one has no test of its own.

**Expected failure.** `test_maintenance_of_a_server_without_members_counts`.
