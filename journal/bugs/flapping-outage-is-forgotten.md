# A request forgets a series of short outages

**Found by** seed 100022380 on cc967460.

**Symptom.** A write got its error after 0.506 s, of the 0.5 s that the simulator allows. One member of a 2+1 set was dead, and a full one reconnected every 20 ms for a quarter of a second.
The third was interrupted, and the controller was then cut off. The data was intact.

**Cause.** An outage counts as a past blockage only once it has lasted for `absence_timeout`, because a shorter one is a reconnection, which must fail no request (P7).
Each new session starts that time again. So a request that a series of short outages has delayed has no timeout when slow disks delay it further.

**Open.** A request could sum the outages of its lifetime, and count as blocked from `absence_timeout` on. That was not built or tried against the campaign's short outages in turn.

**Test.** `PastBlockageTest.WriteThatAFlappingOutageHasDelayedEndsInTime` is the expected failure. Without its three outages, the write ends in time.
