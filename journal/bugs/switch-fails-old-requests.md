# The switch of a copy failed requests under an overload with p dead members

**Found by** an independent tester (a model) of trims and overloads.

**Symptom.** On a 10+2 set with two dead members and throttled disks, some writes took more than 3.4 s. When the copy of a working member switched, the set was unavailable for about 0.3 s,
and 205 and 300 writes failed in two runs. Without the replacement none failed. No data was lost.

**Cause.** `switch_to_copy` ends the member's session, so more than p members are lost until the switch commits. A request that is older than three quarters of `io_timeout` then expires,
and younger ones fail fast. `would_switch_fail_requests` considers only the duration of the switch, and not the age of the waiting requests.

**Fix.** No request expires while a switching member is the only one beyond p that is lost. At first that held for half of `io_timeout`, which the switch from a source with over about 0.5 s of latency outlasted.
That limit now applies only once one of the two disks has failed an attempt, and otherwise it is four times `io_timeout`. The target is probed meanwhile, so that its failure is an outage in time (P4).

**Cost.** A request to a damaged row that would expire during a switch fails after it.

**Tests.** `SwitchHoldTest.SwitchFailsNoRequestUnderOverload` failed before the fix. It first passes the same load without a replacement. `*SlowSwitchTest.*` covers the slow source and the hung target.
