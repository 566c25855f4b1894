# Rows never caught up after a former disk had returned in an outage

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** A member was being rebuilt under writes, p others died, and its former disk returned. A few rows stayed dirty, and the set stayed unavailable.

**Causes.** Both made a row dirty on the replacement although it was already dirty on the former disk, which left k − 1 blocks.

1. A replay dropped the witness of a parity that was invalid on its member, and invalidated that parity on the member's other disks.
2. A write that the replacement had not settled was repeated after the switch, omitted, and removed from the overlay.

**Fix (M13).** Both parts apply only while more than p members are lost. The replay reads such a parity from the member's other disks, and its witness checks the result.
A batch is settled only when no row needs a block of it that a member with several disks has omitted, so the catch-up takes the block from the overlay.

**Cost.** In that outage, the replay reads one more block for each such row and disk, one at a time.

**Tests.** Of `OtherDiskReplayTest.*`, `AlternateSupplies*` and `SecondReplay*` failed without the first part, and `FormerDiskGetsAWrite*` without the second. `CopyTargetSupplies*` also passes without them.
[Related cases](write-in-a-switch-reaches-neither-disk.md) are open.
