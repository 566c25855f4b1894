# A pod's blank drive can miss the member that needs it

**Found by** an independent test by a model, on cd0e5467.

| Symptom | Cause | State |
|---|---|---|
| In a 4+3 set with a silent server and a dead drive, the silent server's member was rebuilt after `spare_timeout`. | The borrower adds a spare without naming its member. `SparePool::activate_spares` gives it to the first one that is given up. | Fixed: the borrower names the member, and no other one gets the spare while that needs it. The name is only in memory, so a takeover within the second before the activation forgets it. `SpareUseTest.SpareGoesToTheMemberForWhichItWasAdded`, `test_drive_borrowed_for_a_dead_drive_is_not_given_to_a_rebooting_server` |
| In a planned pod of 4+1 sets, a set stayed without redundancy beside three blank drives. | `can_rebuild_any_server` counts blank drives, and ignores that a server may have only p members of a set. | Fixed: it computes a placement of each server's members, as a maximum flow. `SetPlanTest.EverySetCanUseTheReserveWithOneParity`, `SetPlanTest.ReserveHoldsTheMembersOfAnyServer` |
| After `disk online` with a host name for an IP address, the set borrowed a drive that the engine refused, and kept it. | The borrower knew a member's server only by its listed address. | Fixed: it falls back on the server that the disk reports. `DriveAssignmentTest.MemberAtAnUnlistedAddressCountsTowardItsServer` |
