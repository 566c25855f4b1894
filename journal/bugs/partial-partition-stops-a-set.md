# A controller that has lost two links can stop its set

**Found by** an independent test by a model, on cd0e5467.

| Symptom in a 4+2 pod | Cause |
|---|---|
| With one server down, the active controller lost its links to both standbys' servers, 0.4 s apart. Every request failed for 15 s, until that controller was killed. | It recorded the first member as absent, in a checkpoint that reached three disks and was never committed. `Standby::should_take_over` believes the newest checkpoint, and counts fewer than k usable members. |
| With `lease_duration = "2s"` and three such links, a standby took over, but the agent had already passed errors on. | The standbys count the same members as lost, and tell the agent that they are unable to serve. |
| The controller's server lost two links, and died 5 s later. The set stayed down. | The controller left two healthy members out, although both standbys reached all. Nothing hands a set over to a controller that reaches more members. |

**Open.** No fix has been tried. A standby could ignore the absences of a checkpoint that fewer than k disks have. The tests show the first and the last row.

**Expected failures.** `PartialPartitionTest.StandbyTakesOverDespiteAnUncommittedAbsence`, `PartialPartitionTest.SetSurvivesTheDeathOfAServerThatHasLostTwoLinks`.
