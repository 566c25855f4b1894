# A reply is late if its outage ends just before the request would fail

**Finder.** `ecvol-simulate`, [seed 75003764 of 7ee7441](five-random-runs.md). The reply came after 0.519 s, and the bound is 0.5 s.

**Cause.** `Sessions::try_expire_request` fails a request that is blocked when three quarters of `io_timeout` have passed. A request that was unblocked just before runs to its end.
The first write to an extent needs four commits in turn, so it exceeds the bound if each takes 0.4 s at the default timeouts. The write succeeds, and no data is affected.

**Fix.** By [the rule](../timeouts.md#one-rule), a request that has met an outage of at least `absence_timeout` fails at the end of `io_timeout`.

**Test.** `LateUnblockingTest.WriteMeetsTheBoundAfterAnOutageOfAnyDuration` failed before the fix.
