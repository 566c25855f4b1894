# An upgraded set gave its checksum log up without consent

**Found by** `ecvol-simulate`, run by a model (seed 44004143 of an [earlier build](failing-seeds-beyond-p-losses.md)). The cause was found by reading, and that run was not repeated.

**Symptom.** A set of format version 1 had its new table, and had computed no checksum yet. Transient media errors in a row of the log during a takeover caused `checksums_lost`.
With p members lost, reads then failed.

**Cause.** `LogLoader` waits for no row if the whole array is uncovered, because the loss of one more row changes nothing. That holds only after damage. In an upgraded set,
the loss makes every read need a spare block.

**Fix.** The exception also requires `was_damaged`.

**Cost.** The takeover of such a set now waits for the row or for the operator, like that of any other set.

**Test.** `LogDamageTest.MediaErrorsDuringATakeoverDoNotDiscardTheLogOfAnUpgradedSet`.
