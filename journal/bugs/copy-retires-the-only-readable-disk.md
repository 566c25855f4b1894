# A copy to a disk with unreadable sectors retired the intact source

**Found by** an independent tester (a model) of the switches.

**Symptom.** With p members dead, a working member was copied to a disk with persistent media errors. The copy finished, and 326 blocks that had been readable became bad. No command accepted the source again.

**Cause.** `update_copy` took a copy as complete without reading the target, and `switch_to_copy` keeps the source as an alternate only if the copy is incomplete.

**Failed attempt.** Keeping the source as an alternate while p other members are lost. Only windows read an alternate, so tenants' reads of those blocks still failed until a dead member was rebuilt.
Later writes reached only the unreadable sectors: on real processes, three of four rebuilds did not end within 40 s, and one set had a damaged catalog after two restarts.

**Fix.** While p other members are lost and the source is in sync, the controller reads the target's stripe area behind the copy's cursor, and the switch waits for the last row.
After a failed read the source stays the member, and `switch_postponed` names the disk. The switch then happens once the read succeeds or one more member is in sync.

**Cost.** One sequential read of the target, including its free extents, in requests of 1 MiB that the pacer does not limit. It was not measured on large drives. It starts at the first row
after a takeover, or if the p-th member is lost late in the copy. `rebuild wait` waits meanwhile. The read detects neither wrong bytes nor errors that appear after it.

**Tests.** `UnreadableCopyTest.*`. `SourceStaysTheMember` and `SwitchFollowsTheRebuildOfADeadMember` were seen to fail without the fix.
