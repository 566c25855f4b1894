# A killed guest's late write took the volume after `volume readmit`

**Found by** an independent tester (a model) with QEMU and HAProxy.

**Symptom.** A host was cut off with writes in flight. The operator killed its guest, started it elsewhere, and readmitted the first. When the network returned, the dead process became the writer
and the running guest was fenced, in 6 of 6 runs. Behind HAProxy the late write also overwrote an acknowledged one.

**Cause.** C6 exempts clients with one label, because their fences order them. The readmission ended the fence, and let the half-open connection write again.

**Fix.** A write on a connection that was open at its client's readmission closes that connection before it claims the volume. Only a live client can open a new one.

**Cost.** A readmitted client that does not reconnect by itself has to be started again. Its reads go on.

**Tests.** `test_late_write_of_a_readmitted_guest_has_no_effect` in `tests/e2e/test_writer_fences.py`. `test_readmission_applies_to_an_open_connection` and the model in `test_writer_model.py` now expect the reconnection.
