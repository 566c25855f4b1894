# A copy stayed at its last row under a write load

**Found by** an independent tester (a model) of the membership.

**Symptom.** While tenants wrote and two other members were slow, a finished copy never became the member.

**Cause.** The switch waits until the source holds no journal fragment. The journal avoided the source, but preferred it to a slow member, and sent late fragments to it.

**Fix.** The source of a finished copy gets a fragment only if no other member takes it, or if that fragment has waited for a quarter of `absence_timeout`.
Switching with the fragments left behind was rejected, because the set would tolerate one failure fewer until the tails had passed them.

**Cost.** Until the switch, writes have the latency of the slow members. This is not measured.

**Test.** `DiskSwitchTest.CopyBecomesTheMemberUnderLoadBesideSlowMembers`.
