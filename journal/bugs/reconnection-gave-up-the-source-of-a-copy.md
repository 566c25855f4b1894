# A reconnection gave up the running source of a copy

**Found by** the developers (models) as a lead, and reproduced in the simulator.

**Symptom.** The source of a copy was catching up, and the target had reached the last row and lacked fewer rows. When more than p members had no session for a moment,
as after a takeover or a reset connection, the incomplete target became the member, with `has_lost_fragments`.

**Cause.** The rule for outages tested only the current sessions. By reading, it also did not test whether the source could be kept as an alternate, and could forget the only disk with some rows.

**Fix (S2, M13).** The outage must have lasted for `absence_timeout` after the takeover, and the member's alternate slot must be vacant.

**Cost.** In an outage, the rows that only the target holds become readable one `absence_timeout` later. Without a vacant slot they wait for the end of the outage.

**Test.** `DiskSwitchTest.OnlyALastingOutageSwitchesToAnIncompleteCopy`. The condition on the alternate slot has none.
