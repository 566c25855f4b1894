# Disks were forgotten while they had the only good blocks of a row

**Found by** independent testers (models) of damaged data and of the membership, and by a model's review of the code.

**Symptom.** A rebuild passed a row that it could not decode, and the set forgot the former disk when the member was in sync. That disk could return with the missing block, and was ignored.
The review found the same in the timer that cancels a copy whose target is away, and in the choice between a member's two earlier disks.

**Cause.** A disk counted as superfluous once its member had no dirty rows, or by its number of current rows.

**Fix.** `MemberTable::has_required_blocks` finds a block that is valid on the disk, is lacking on the member, and lies in a row with a damage mark. Such a former disk stays the alternate, where
the windows read it, and such a copy is not cancelled. No spare replaces a member if that would forget such a disk, and the operator's commands ask for consent.

Turning an absent copy into an alternate, to free the incoming slot, was rejected. A write that has passed the member and not yet the target would become dirty on neither.

**What remains.** Damage that nothing has found yet keeps no disk.

**Cost.** An absent copy that is needed holds the incoming slot. A member whose absent disk is needed, and finds no alternate slot, waits for the operator.

**Tests.** `ReplacedDiskTest.FormerDiskIsKeptWhileADamagedRowNeedsIt`, `ReplacedDiskTest.AbsentCopyIsKeptWhileItHasABlockThatItsSourceHasLost` and
`ReplacedDiskTest.NoSpareReplacesAMemberWhoseFiveDisksAreAllNeeded`.
