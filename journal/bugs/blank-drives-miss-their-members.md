# A pod's blank drive can miss the member that needs it

**Found by** an independent test by a model, on cd0e5467.

| Symptom | Cause | State |
|---|---|---|
| In a 4+3 set with a silent server and a dead drive, the silent server's member was rebuilt after `spare_timeout`. | The borrower adds a spare without naming its member. `SparePool::activate_spares` gives it to the first one that is given up. | Open |
| In a planned pod of 4+1 sets, a set stayed without redundancy beside three blank drives. | `can_rebuild_any_server` counts blank drives, and ignores that a server may have only p members of a set. | Open |
| After `disk online` with a host name for an IP address, the set borrowed a drive that the engine refused, and kept it. | The borrower knew a member's server only by its listed address. | Fixed: it falls back on the server that the disk reports. `DriveAssignmentTest.MemberAtAnUnlistedAddressCountsTowardItsServer` |

No fix of the open two has been tried.

**Expected failures.** `test_drive_borrowed_for_a_dead_drive_is_not_given_to_a_rebooting_server`, `SetPlanTest.EverySetCanUseTheReserveWithOneParity`.
