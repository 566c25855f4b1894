# The writers of a shared volume starved a reader

**Found by** an independent tester (a model) of the clients.

**Symptom.** Beside eight writers behind HAProxy, `qemu-img convert` of a shared volume failed after 60 s, on a healthy set.

**Cause.** A write reserves its range while its connection is being confirmed. Another request started only when no reservation overlapped it, which never happened for a large one.

**Fix.** A request that has waited 250 ms reserves its range too, and reservations are served in order. A write behind a declared proxy also no longer waits for a
confirmation because of other writes, since [a handshake orders it](late-write-behind-a-proxy.md).

**Cost.** Not measured.

**Test.** `RequestOrderTest.ContinuousConfirmationsDoNotStarveALargerRead` in `tests/unit/admission`.
