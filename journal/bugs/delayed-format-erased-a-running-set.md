# A delayed `format` erased a running set

**Found by** an independent test by a model.

**Symptom.** A `fleet format` stalled at its check for blank disks. A repetition created the set, and guests wrote to it. The first command then continued, erased the set, and exited with 0.

**Cause.** The check ran on read-only connections, and was not repeated under the reservation.

**Fix (M6).** Under the reservations, and before the first write, each superblock must equal the one that was checked. Without `--force` the disk must also still be blank.
The reservation still interrupts that set's controller, which takes over again.

**Test.** `FormatInputTest.KeepsASetThatWasCreatedBetweenTheCheckAndTheReservation`.
