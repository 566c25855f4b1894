# With p dead members, the copy of a slow disk never became the member

**Found by** an independent tester (a model) of the membership.

**Symptom.** Two members of a 10+2 set were dead, and a third took 200 ms for a request. Its copy stayed at 100%, also without clients. When the source died, the set was lost although k complete disks were attached.

**Cause.** [An earlier fix](no-switch-while-p-members-are-dead.md) postponed a switch without a bound while it would take half of `io_timeout`. That put a few requests before the whole set.

**Fix.** The rule is deleted. The two disks now confirm the switch at the same time, which shortens it from about 16 round trips to 10. Their order never mattered, because the other members store the same checkpoint meanwhile.

**Cost.** With p members dead and a source that takes more than about half a second for each request, requests can fail during the one switch.

**Tests.** `DiskSwitchTest.CopyReplacesAVerySlowSource*`, and `DiskSwitchTest.SlowDisksSwitchWithoutFailingARequest`, which used to require that the copy does not switch.
