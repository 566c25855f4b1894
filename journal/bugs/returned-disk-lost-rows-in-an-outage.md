# Rows never caught up after a former disk had returned in an outage

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** A member was being rebuilt under writes, p others died, and its former disk returned. A few rows stayed dirty, and the set stayed unavailable.

**Causes.** The first two made a row dirty on the replacement although it was already dirty on the former disk, which left k − 1 blocks.

1. A replay dropped the witness of a parity that was invalid on its member, and invalidated that parity on the member's other disks.
2. A write that the replacement had not settled was repeated after the switch, omitted, and removed from the overlay.
3. A data block that was held at the switch (W1) waited for the parity of a dead member. That member can be left out only after the catch-up, which waited for the block.
4. The replacement could not be read while its copy resumed, or between its sessions.

**Fix.** [The unsettled and the held writes](write-in-a-switch-reaches-neither-disk.md) make their rows valid on the former disk. A replay keeps the witness of a dirty parity whose member has another disk.
If the members do not solve a row, it tries each block of those disks whatever its marks are, because the witness checks the result. A copy's target without a session is read like an alternate.

**Result.** The tester's script ran 16 times with five seeds, eight at a time on four busy CPUs. Before the fix, 7 runs ended in an outage that `disk online` did not end. After it, none had an outage.

Other seeds showed why a restart had stayed at `loading` until `disk online`: each row of the checksum log that needed the replacement first waited `io_timeout` for the dead members.
The loader now tries the other disks first.

**Cost.** A replay with an unsolved row probes the member's other disks, which takes up to `absence_timeout` if one hangs.

**Failed attempt (2fb4f02, reverted).** Both parts apply only while more than p members are lost. The replay reads such a parity from the member's other disks, and its witness checks the result.
A batch is settled only when no row needs a block of it that a member with several disks has omitted, so the catch-up takes the block from the overlay.

The directed tests passed, but the tester's script did not. With one seed, rows stayed dirty in 5 of 15 runs of 4dbee0c, and the set always served again after `disk online`. With the attempt they did in 3 of 15, and it never did.
Two of those waited for the checksum log, as 4dbee0c did with another seed. A second seed stalled in 3 of 5 runs before and in 5 of 5 after. The difference is unexplained, and other commits lie between the two builds.
A regression could not be ruled out, so the attempt was reverted. The later runs above show such outages without it too.

**Tests.** `OtherDiskReplayTest.*` and `*OtherDiskLogTest.RowsOfTheReplacementDoNotWaitForTheDeadMembers*`.
