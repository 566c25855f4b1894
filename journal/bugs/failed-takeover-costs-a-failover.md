# A failed takeover cost a later failover

**Found by** the simulator's random runs.

**Symptom.** A standby crashed after it had promised a higher term on fewer than k disks. The active controller kept serving until it reached one of them.
It then stepped down, which aborted requests and closed all connections, although no other controller ran.

**Cause.** A promise of a higher term ended the current one (M4), whether or not its takeover had succeeded.

**Fix.** The proof in [needless failovers](../needless-failovers.md) is restored, and the monitor's excuse is deleted. A checkpoint that is built after the promise was read, and commits on k members,
shows that the takeover has failed. The verdict belongs to one disk, term and nonce. A promise that first appears after the reservation fails that attempt, and the next probe examines it.

**Rejected.** p + 1 confirmations also leave the takeover fewer than k disks. But one disk that was rolled back unnoticed would then falsify the proof for any k.

**Second fix.** With p other members unreachable, a commit lacks the very disk that has the promise. So k − 1 confirmations suffice too, if they are at least p + 2, which tolerates one such disk.

**Third fix.** With k = p + 2, those k − 1 members are the rejected proof. So the controller stores the refuted term in its checkpoints before it uses the disk, and a takeover that reads it before its first commit stops.
The two commits share at least two disks, so one disk that loses writes cannot let both succeed. Later takeovers choose a higher term.

| Rejected option | Drawback |
|---|---|
| The takeover reads its promises back | It misses a later rollback, and lengthens every takeover. |
| A takeover uses no disk with a newer checkpoint before its first commit | That is common after a crash, so it changes every takeover. |

**What remains.** With k = p + 1 and p other members unreachable, the takeover may indeed have its other promises on them, so the controller steps down. The [limits](../../docs/promises.md#limits) state that.

**Cost.** A deposed controller that reads only promises stops a quarter of a lease later, or up to two absence timeouts later while its sessions look alive. It answers no read without a lease meanwhile.

**Tests.** `FailoverTest.PromiseOfAFailedTakeoverDeposesNoController` and `FailoverTest.ControllerThatResumes*`. `FailoverTest.OnePromiseOf*` and `FailoverTest.PromiseEndsTheTerm*` guard the safety.
`FailoverTest.PromiseDeposesNoControllerOfAWideSet*` shows the second fix, and `FailoverTest.PromiseDeposesNoControllerOfANarrowSet*` the third. `FailoverTest.RefutedTakeoverStopsAlthoughItHadKPromises` has the disk that loses its promise.
