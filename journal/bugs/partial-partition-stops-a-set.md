# A controller that has lost two links can stop its set

**Found by** an independent test by a model, on cd0e5467.

| Symptom in a 4+2 pod | Cause | State |
|---|---|---|
| With one server down, the active controller lost its links to both standbys' servers, 0.4 s apart. Every request failed for 15 s, until that controller was killed. | It recorded the first member as absent, in a checkpoint that reached three disks and was never committed. `Standby::should_take_over` believed the newest checkpoint, and counted fewer than k usable members. | Fixed: the checkpoint lists its uncommitted absences, and a standby counts those members. `PartialPartitionTest.StandbyTakesOverDespiteAnUncommittedAbsence`, `LinkLossOrderTest` |
| With `lease_duration = "2s"` and three such links, a standby took over, but the agent had already passed errors on. | The standbys counted the same members as lost, and told the agent that they were unable to serve. | Fixed by the same field. `PartialPartitionTest.StandbyReportsAnUncommittedAbsenceAsInSync` |
| The controller's server lost two links, and died 5 s later. The set stayed down. | The controller left two healthy members out, although both standbys reached all. Nothing hands a set over to a controller that reaches more members. | Open |

**A wrong test.** The first row's expected failure cut the links 0.4 absence timeouts apart under load. The simulator's small journal made the controller evict the first member after 0.27 timeouts, so that absence was committed, and no controller could have served. The cuts are now 0.1 timeouts apart, and the test fails without the fix.

**Open.** [An automatic hand-over](../choice-of-the-successor.md#a-controller-that-has-lost-links) repaired the last row, and was reverted because it stranded clients.

**Expected failure.** `PartialPartitionTest.SetSurvivesTheDeathOfAServerThatHasLostTwoLinks`.
