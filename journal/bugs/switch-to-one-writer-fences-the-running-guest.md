# A switch to one writer and a restart fenced the running guest

**Found by** an independent tester (a model) of the writer rule.

**Symptom.** Three guests had been killed on a shared volume. After `volume set --single-writer` and a change of controller, the only running guest got `EPERM`, and another guest could take its volume.

**Cause.** A regression of 9ed92f0. `prioritize_shared_writers` moves the running guest to the front of the candidates, but the record names only the last three guests, and a takeover fences the others.

**Fix.** The switch fences the oldest other guests until three remain. A takeover fenced the same ones before 9ed92f0.

**Rejected**, by reasoning only. Clearing `may_be_idle` in place of the reordering lets an earlier guest that is connected, or reconnects, prevail over the one that writes. It also leaves the running guest
out of the record if it started first. Storing the running guest's label as `guest_label` takes that from a writer that the volume had before it was shared.

**Cost.** A guest that the switch has fenced needs a new start or `volume readmit`, even if the prevailing one exits.

**Test.** `test_running_guest_keeps_a_formerly_shared_volume_after_a_restart` in `tests/e2e/test_writer_processes.py`.
