# Open: the switch of a copy fails requests under an overload with p dead members

**Found by** an independent tester (a model) of trims and overloads.

**Symptom.** On a 10+2 set with two dead members and throttled disks, some writes took more than 3.4 s. When the copy of a working member switched, the set was unavailable for about 0.3 s,
and 205 and 300 writes failed in two runs. Without the replacement none failed. No data was lost.

**Cause, by reading.** `switch_to_copy` ends the member's session, so more than p members are lost until the switch commits. A request that is older than three quarters of `io_timeout` then expires,
and younger ones fail fast. `would_switch_fail_requests` considers only the duration of the switch, and not the age of the waiting requests.

**No fix was attempted.** The tester suggests that a pending switch whose two disks are reachable should not count as blocking.

**Test.** `SwitchHoldTest.SwitchFailsNoRequestUnderOverload` is the expected failure. It first passes the same load without a replacement.
