# `fleet server maintenance` can approve too much

**Found by** an independent test by a model, on cd0e5467.

| Symptom | Cause | State |
|---|---|---|
| With the third controller stopped, `maintenance s2` and `maintenance s1 --yes` both said "may stop". The set was then down. | Nothing records a maintenance. It only takes members offline, so the standby on s2 counts as ready. | Open |
| Only rank 2 passed the hand-over's check. Rank 1, which lacked a link, took over and left the set without redundancy. | The hand-over names no successor, so the ranks decide. | Open |
| With p members dead, `ok-to-stop --yes` approved the stop of a failing member's server, and requests failed. | `tolerated_failure_count` omits a failing member and ends at 0, so that member's loss seemed free. | Fixed: the other servers must have k members in sync. `FleetPolicyTest.StopOfAFailingMemberNeedsKOtherMembers` |

No fix of the open two has been tried. They need a stored maintenance, and a successor's rank in the last checkpoint of a term.

**Expected failures.** `FleetPolicyTest.ControllerOnAServerInMaintenanceDoesNotCountAsRemaining`, `PartialPartitionTest.HandOverSelectsTheStandbyThatReachesEveryMember`.
