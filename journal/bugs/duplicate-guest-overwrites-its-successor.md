# The first of two guests on one host overwrote the second

**Found by** an independent tester (a model) of the clients.

**Symptom.** A VM was started twice on one host. The outdated process overwrote acknowledged data if it had not written before, or after a reload of HAProxy.

**Cause.** A new writer superseded only older connections that had written. The fence of the shared name ended with any close of the superseded connection, also a proxy's.

**Fix.** A start notification marks the other connections of its name as those of an earlier process, and the new writer supersedes them too. The name's fence is stored
before the second process writes, and ends only with `NBD_CMD_DISC` or `volume readmit`. A wrong fence now lasts, so the older connection has to answer two probes, a second apart.

**Rejected.** Superseding every older connection of the name fails a client that moves to a connection which it opened earlier, and lets the source of a migration on
one host fence its destination when it reconnects. Letting a direct close end the fence trusts a reset, which a network fault causes too.

**What remains.** If the first process has no connection when the second writes, it can take the volume back. Its reconnection has the same bytes as one of the second process.
Refusing that would refuse every guest that is started again after a crash of its host. The expected failure is `test_duplicate_without_a_connection_never_takes_the_volume_back`. A first process that has sent no start notification and has not written is not noticed either.

**Cost.** The second process's first write takes 2 s. A killed duplicate needs `volume readmit`.

**Tests.** `test_guest_that_started_first_is_refused_before_its_first_write` and `test_fence_of_a_duplicate_outlasts_its_connection` in `tests/e2e/test_writer_fences.py`.
