# Rows never caught up after a former disk had returned in an outage (open)

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** A member was being rebuilt under writes, p others died, and its former disk returned. A few rows stayed dirty, and the set stayed unavailable.

**Causes.** Both made a row dirty on the replacement although it was already dirty on the former disk, which left k − 1 blocks.

1. A replay dropped the witness of a parity that was invalid on its member, and invalidated that parity on the member's other disks.
2. A write that the replacement had not settled was repeated after the switch, omitted, and removed from the overlay.

**Attempt (2fb4f02, reverted).** Both parts apply only while more than p members are lost. The replay reads such a parity from the member's other disks, and its witness checks the result.
A batch is settled only when no row needs a block of it that a member with several disks has omitted, so the catch-up takes the block from the overlay.

The directed tests passed, but the tester's script did not. With one seed, rows stayed dirty in 5 of 15 runs of 4dbee0c, and the set always served again after `disk online`. With the attempt they did in 3 of 15, and it never did.
Two of those waited for the checksum log, as 4dbee0c did with another seed. A second seed stalled in 3 of 5 runs before and in 5 of 5 after. The difference is unexplained, and other commits lie between the two builds.
A regression could not be ruled out, so the attempt was reverted.

**Tests.** Of `OtherDiskReplayTest.*`, `AlternateSupplies*` and `SecondReplay*` are expected failures for the first cause, and `FormerDiskGetsAWrite*` for the second.
[A related case](write-in-a-switch-reaches-neither-disk.md) is open too.
