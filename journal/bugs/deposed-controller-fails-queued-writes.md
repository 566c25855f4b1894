# A failover from a paused, overloaded controller failed its queued writes

**Found by** an independent tester (a model) of 4.0.0. On throttled disks, writes queued for over 4 s and succeeded. After a pause of 1.5 s and a standby's takeover, 2,800 of 4,096 got `EIO`.

**Cause.** The standby's reservations end the resumed controller's sessions before it has read the new term, which looks like an outage. The pause was added to each deadline, but these requests were overdue before it, and an overdue request fails as soon as it is blocked.

**Fix.** For `absence_timeout` after a pause, an outage that is not yet that old fails no request. That is the time which new requests already had.

**Rejected.** A minimum duration for every outage. It would delay the errors of P4 by up to a second in each real one, to cover a case that only a pause causes.

**Test.** `SlowJournalTest.TakeoverDuringAPauseAbortsOverdueWritesAndFailsNone`
