# Evictions filled a volume's attributes

**Found by** reading.

**Symptom.** After some tens of evictions with different labels, the writer's record exceeded the 3 KiB of a volume's attributes. `volume evict` still succeeded, but a restart forgot the later fences, and migrations were refused.

**Cause.** Only provisional fences had a bound.

**Fix.** Beyond ten names, the other fences become hashes too, in the attribute `permanent_fence_hashes`, so that no start notification ends them. Both kinds share the limit of 128 hashes, and the provisional ones are dropped first.

**Cost.** `volume show` lists only the last ten. After 138 evictions without a readmission, the fence `*` replaces the oldest, and does not refuse a guest that starts anew with that name.

**Test.** `test_hundred_evictions_outlast_a_restart_and_leave_space_for_a_migration` in `tests/e2e/test_writer_fences.py`.
