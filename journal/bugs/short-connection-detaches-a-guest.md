# The close of a short connection detached a running guest

**Found by** an independent test by a model, with libvirt.

**Symptom.** After a worker's kill, a failed `ecvol-agent grow` detached the idle guest. It then started on a second host, and the first overwrote that one's data.

**Cause.** The last close decided, although the guest's own connection was lost and would come back.

**Fix.** A lost connection counts until a later one has written, or for a reader has sent a request. NBD does not mark a reconnection, and a second node for one volume has no reason to write.

**Test.** `test_only_the_reconnection_ends_the_attachment_of_a_lost_connection` and `AttachmentUseTest`.

**Cost.** A disk that is removed after a worker's kill without another write stays attached until its guest ends, or until `volume detach`.
