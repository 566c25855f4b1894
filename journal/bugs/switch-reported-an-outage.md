# A copy's switch was reported as an outage while p members were dead

**Found by** an independent tester (a model) of the local drives.

**Symptom.** In a 4+2 set with two dead drives, the end of a copy made the set `unavailable` for 70 to 520 ms. Clients that had to be recorded were refused meanwhile.

**Cause.** The switching member has no session. The status counted it as connected only while k others were, although requests wait for such a switch.

**Fix.** The status also counts it for as long as no request expires for the switch.
Disk and volume commands still failed with "3 members are reachable" after that first fix. They now wait for such a switch, for up to `io_timeout`.

**Cost.** If a disk fails during the switch, the status shows the outage only when that wait ends.

**Tests.** `DiskSwitchTest.SwitchIsNoOutageWhilePOthersAreDead` and `CommandsWaitForASwitchWhilePOthersAreDead`.
