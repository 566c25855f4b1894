# A slow disk is left out late if other disks were slow before

**Found by** the simulator's seed 64010892 at 4dbee0c, run and traced by a model.

**Symptom.** In a full 2+1 set with one slow disk, a write to a trimmed extent succeeded after 0.606 s, against a bound of 0.5 s. The simulator's times are a tenth of the defaults.
P4 does not bound a reply beside a slow disk, but S7 has such a disk left out. No request failed.

**Cause.** The write waited for the extent's zeroing, and so for the slow disk's eviction. That needs k members which have waited far less for their disks during twice the slow member's lag.
Another disk had been slow until 0.1 s before. The lag grew with the time, so the compared period extended further into that disk's fault, and it did not count as faster.

**Rejected without a trial.** A shorter period. The oldest write has waited behind earlier ones, so a period of only its lag compares a busy disk with idle ones,
and can [evict the slowest of similar disks](slowest-similar-disk-is-evicted.md). That costs redundancy, while this fault costs time. A half-full journal evicts by another rule, which is not affected.

**Fix.** A member also counts as faster by the shorter period, if it has answered writes in it. The time for each byte is then compared, so an idle disk gains nothing.

**Tests.** `SlowZeroingTest.WriteMeetsTheBoundAfterAnotherDiskWasSlow` failed before the fix. `WriteMeetsTheBoundBesideOneSlowDisk` passes, and differs only in the earlier slowness.
