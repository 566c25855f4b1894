# A write that a damaged row has delayed is answered late

**Found by** the simulator's seed 96404489 at b8e24b6c, run and traced by a model.

**Symptom.** On 3+2, with one member rebuilding and lasting media errors on three others, a write of 64 KiB succeeded after 0.52 s, against a bound of 0.5 s. The data was intact.

**Cause.** It overlapped an earlier write that failed at a damaged row, and then took another 0.29 s. [The rule](../timeouts.md#one-rule) remembered an outage for the whole set, but a damaged row only
within one read. So the write's later waits did not know that it had been blocked. The timer that the rule replaced would probably have failed it.

**Fix.** [Each request has one history](../timeouts.md#one-history-for-each-request), which a write inherits from the writes that it waits for.

**Tests.** `PastBlockageTest.Write*` failed without the fix.
