# `volume delete` deletes the read-only volume of a running guest

**Finder.** An independent tester (a model) of the attachments, with QEMU 7.2 and libvirt 9.0.

**Symptom.** A guest ran on a qcow2 clone whose template was unprotected. `volume delete` refused the template, which had one connection. After a restart of the controller it succeeded, and the guest's next read failed.

**Cause.** A reader has no attachment, so only its connection keeps its volume. A worker reconnects only for a request.

**Open, with no attempt.** An idle worker that reconnects would only shorten the interval. A stored entry for each reader would close it, but a template can have more readers than the 16 entries of a volume. `volume protect` prevents the deletion, and the recipe for clones uses it.

**Test.** `test_read_only_volume_of_an_idle_guest_is_not_deleted[True]` is an expected failure.
