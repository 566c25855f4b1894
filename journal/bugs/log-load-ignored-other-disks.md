# A restart during a former disk's catch-up left the set unavailable

**Found by** an independent tester (a model) of the membership.

**Symptom.** A disk was replaced, clients wrote, p other disks died, and the first disk returned. It became the member, and caught up from its replacement.
A restart early in that catch-up left the set unavailable for good, although attached disks held k current blocks of every row. `disk replace --accept-data-loss` then made every block bad.

**Cause.** The newest rows of the checksum log were valid only on the replacement. Only windows read a member's other disks, and no window runs before the log is loaded.
The load also gave a row up without consent if only an absent other disk could supply it.

**Fix.** The load decodes such a row with the blocks of the copy's target and of the alternates, and checks it by its write version. It waits for such a disk as for an absent member.
The catalog needed no change, because windows run between the attempts to load it.

**Wrong guess.** The first test had the table at the end of the disks, beyond the replacement's cursor. There the log does have p + 1 losses, and the set rightly waits.
A test with the source of a copy passed without the fix, because the simulated load ended before the disks were exchanged, so it was dropped. The tester's script for that case passes.

**Cost.** None unless a row of the log is unreadable.

**Tests.** `*OtherDiskLogTest.*`. Both fail without the decoding, and `TakeoverWaitsForAnAbsentReplacement` also without the wait.
