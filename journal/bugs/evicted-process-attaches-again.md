# An evicted process attached again

**Found by** an independent test by a model, on 5.0.0. A second one showed it for a renamed host.

**Symptom.** After `volume evict` and a kill of its worker, a process without `-uuid` got a new attachment, and overwrote its successor's data. A guest did the same if its host had been renamed. Any process could by closing the volume and opening it again, as a retry loop does.

**Cause.** The refused handshake released the revoked entry, and the worker detached it. The host's name is part of a process's identity, and each worker read it anew.

**Fix.** A detach states whether the process still runs, and the controller then keeps a revoked entry. An entry that a worker finds is kept for every kind of process. The first worker stores the host's identity for the later ones.

**Test.** `test_evicted_process_never_attaches_again`, of whose eight cases six failed before, and `AttachmentTraceTest.RevokedEntryStaysWhenItsRunningProcessClosesTheVolume`.

**Cost.** A revoked process that has closed the volume prevents its successor's migrations until it ends, or until `volume detach`.
