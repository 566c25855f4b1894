# A reconnection or a migration reached a later volume or snapshot of its name

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** After a rename, the destination of a migration overwrote the new volume of the old name. So did a process whose worker was killed, if the new volume was in another set. Such a process also read a later snapshot of the name that it had opened.

**Cause.** Only a worker's memory had the identity and the nonce. The catalog refused former holders of a name, but only the same process, in the same set, and never for a snapshot.

**Fix.** The worker stores its resolutions in a file. A destination asks for the volume that its guest holds under the name, and becomes a holder of that former name itself. `grow` asks for the same volume with a label. See [the decision](../name-resolution.md).

**Test.** `tests/e2e/test_name_resolution.py`, `AttachmentTraceTest.EachDestinationInheritsTheNameThatItsVolumeHasLost`, and with libvirt `test_disk_with_a_plain_name_grows_and_migrates_after_a_rename`.

**Cost.** One more connection to the controllers for each open by a plain name. A guest whose disk is a snapshot migrates only with the nonce in its definition.
