# A failed takeover costs a later failover (open)

**Found by** the simulator's random runs.

**Symptom.** A standby crashes after it has promised a higher term on fewer than k disks. The active controller keeps serving until it reaches one of them.
It then steps down, which aborts requests and closes all connections, although no other controller runs.

**Cause.** A promise of a higher term ends the current one (M4), whether or not its takeover succeeded.

**Failed attempt.** A fix was removed again; see [needless failovers](../needless-failovers.md).

**Test.** `FailoverTest.PromiseOfAFailedTakeoverDeposesNoController`, an expected failure. `FailoverTest.PromiseOfAFailedTakeoverCostsOneFailover` limits the cost to one failover.
