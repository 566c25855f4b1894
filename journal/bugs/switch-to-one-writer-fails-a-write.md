# `volume set --single-writer` failed a write of the only client

**Found by** an independent tester (a model) of the guests.

**Symptom.** A write that waited for the rate limit of a shared volume got `EPERM` when the volume became a single-writer one.

**Cause.** The switch clears each connection's right to write until it has become the writer. A write that had passed the check already took that for a fence.

**Fix.** A write checks the right after its last wait, and acquires it again if it is missing. Only a fence or another writer refuses it.

**Cost.** One virtual call for each write, which is not measured.

**Tests.** `test_switch_to_a_single_writer_fails_no_admitted_write` and `test_admitted_write_fails_if_its_client_is_fenced_before_it_starts` in `tests/e2e/test_writer_fences.py`.
