# A timer discards the checksum log

**Found by** the fault campaign, and again by independent testers (models) of disk damage and of resource limits.

**How it showed.** A row of the log that was undecodable 3 s into its load cost every checksum. On a large set a media error of 200 ms sufficed. One lost write of one member then became a permanent loss.

**Cause.** The loader gave a row up at a deadline, although an unreadable block or an absent member could still supply it.

**Failed attempt.** An earlier change raised the deadline from 1 s to 3 s, which removed one trigger.

**Fix (K7).** The loader has no deadline while a block of the row is unreadable, or is on an absent or a replaced disk. The status names the row, and `ecvol recover --accept-data-loss` ends the wait.
It still discards a row by itself if every member has answered, because no wait can help then, and if the operator has already accepted the loss of a member that the row needs.

**Cost.** More than p losses in one row of the log stop the whole set at a takeover, until they end or the operator acts. A restart after the recomputation has begun, and before the merge has freed that row, may ask again.

**Tests.** `LogWaitTest.*`. The tests that lose the log on purpose now give the consent, and so does the simulator's operator after permanent media errors beyond p.
