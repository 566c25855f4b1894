# The expiry of a write made intact blocks fail in a snapshot

**Found by** a model that read the code while it traced late replies.

**How it showed.** An outage delayed a write, which then reached its timeout while it read the old content of its blocks from slow disks. Those blocks were intact, but read as errors in the volume's snapshots from then on.

**Cause.** The save took every expired read outside an outage for a damaged row. A past outage also lets a read expire.

**Fix (N10).** Each block's read has a blockage record of its own. The block counts as lost only if that record shows damage, and otherwise the write fails.

**Test.** `PastBlockageTest.ExpiryAfterAnOutageLosesNoBlockOfASnapshot` failed without the fix.
