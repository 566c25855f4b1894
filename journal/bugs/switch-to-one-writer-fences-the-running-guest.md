# A switch to one writer and a restart fence the running guest (open)

**Found by** an independent tester (a model) of the writer rule.

**Symptom.** Three guests had been killed on a shared volume. After `volume set --single-writer` and a change of controller, the only running guest got `EPERM`.

**Cause.** A regression of 9ed92f0. `prioritize_shared_writers` moves the running guest to the front of the candidates, but the record names only the last three guests, and a takeover fences the others.

**Attempt.** None. Clearing `may_be_idle` of the other labels' disconnected candidates, in place of the reordering, looks promising. The commit stays, because without it one killed guest and no restart gave the same error.

**Test.** `test_running_guest_keeps_a_formerly_shared_volume_after_a_restart[3]` is an expected failure.
