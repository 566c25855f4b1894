# A copy to a disk with unreadable sectors retires the intact source

**Found by** an independent tester (a model) of the switches.

**Symptom.** With p members dead, a working member was copied to a disk with persistent media errors. The copy finished, and 326 blocks that had been readable became bad. No command accepted the source again.

**Cause.** `update_copy` took a copy as complete without reading the target, and `switch_to_copy` keeps the source as an alternate only if the copy is incomplete.

**First failed attempt.** Keeping the source as an alternate while p other members are lost. Only windows read an alternate, so tenants' reads of those blocks still failed until a dead member was rebuilt.
Later writes reached only the unreadable sectors: on real processes, three of four rebuilds did not end within 40 s, and one set had a damaged catalog after two restarts.

**Second failed attempt (c606821, reverted).** While p other members were lost, the switch waited for a read of the whole target. That fixed this bug, and another independent tester (a model) found a worse one.
The read included free extents and restarted at each takeover, so it delayed the switch of a complete copy by hours (estimated for 7.68 TB), or without end for one bad sector in free space.
If the failing source died meanwhile, the whole set was lost, because neither a takeover nor `adopt` accepts a complete target in place of a source that was in sync.

**Fix.** The source stays a [mirror](../mirrors.md) while p other members are lost. It gets every write, readers use it, and `adopt` accepts it. The switch waits for nothing.

**Tests.** `DiskSwitchTest.SourceSuppliesAnUnreadableBlockOfItsCopyWhilePOthersAreDead`, `MirrorTest.SourceGetsTheWritesDuringAndAfterItsSwitchUntilTheSetHasASpareMember`.
