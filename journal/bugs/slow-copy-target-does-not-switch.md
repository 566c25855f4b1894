# A copy to a slow target does not switch under load (open)

**Finder.** An independent tester (a model).

**Symptom.** In the simulator, with a latency of 20, 40 or 60 ms on the target alone and 4 or 32 clients, no copy had switched after 15 s.
With 20 ms and 4 clients, two `member_slow` events and `copy_cancelled` were logged, and the set stayed healthy.

**Cause.** The target gets the member's home writes and holds the journal tails until it has settled them, so `evict_lagging_member` leaves it out like a slow member.
It then collects dirty rows, and the switch needs a target without any. The copy is cancelled when the target's absence reaches `copy_target_timeout`.

With mirrors and 20 ms, the target is left out within 75 ms of simulated time, twice, and the copy is cancelled after 0.4 s with its cursor still at 0.

**Attempt.** None. Exempting the target from eviction would let it stall the writes of a healthy set. After the switch it would be left out as a member, so the healthy set would become degraded.

**Test.** `SwitchHoldTest.SlowTargetBecomesTheMemberUnderLoad` is an expected failure.
