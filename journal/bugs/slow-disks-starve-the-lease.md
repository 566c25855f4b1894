# Disks slower than the lease stopped reads, and a standby stopped the set

**Found by** a model, in directed simulator tests.

**Symptom.** With a latency of `lease_duration` on every disk, writes succeeded, and a read got no answer until the disks were faster. With a standby, the set was unavailable for as long.

| Cause | Fix |
|---|---|
| A read waited for an unexpired lease. A lease counts from the submission of a checkpoint, so each had expired before its confirmation. | The read waits for a lease that ends after the data was read. No successor has served before that end, whenever the controller learns of it. |
| The standby took the time between two slow writes for silence. Its reservations aborted the controller's writes, and the controller's aborted its promises. | A disk with slow reads must be silent for twice their duration longer. Repeated preemptions and depositions prolong the required silence and the retry delay, until 16 steady heartbeats. |

**Failed attempt.** A backoff that began anew after each term let two controllers depose each other in turn.

**Cost.** Such a read waits for up to two more disk writes. A failover after repeated preemptions takes up to four times `absence_timeout` longer.

**What remains.** If only the writes are slow, the standby cannot tell the controller from a dead one before it has tried. In the simulator, with writes of 75 to 95 ms and a lease of 75 ms, requests failed during those first attempts.

**Tests.** `FailoverTest.ReadEndsWhileEveryDiskIsSlowerThanTheLease`, `*StandbyTest.LeavesAControllerWithOnlySlowDisksAlone*` and `*StandbyTest.StopsPreempting*`.
`FailoverTest.LateConfirmationOfAnEarlierLeaseAnswersNoRead` guards the safety. `SlowWriteStandbyTest.NeverPreemptsTheController` is the expected failure.

**Not built.** Counting a preemption as the controller's own fault in [the rule](../timeouts.md#one-rule). A reservation only closes the connections, and the controller takes the disks back before the standby's
first write, so nothing tells it from flapping disks. With writes of 75 to 95 ms, 9 of 12 simulated runs had errors.
