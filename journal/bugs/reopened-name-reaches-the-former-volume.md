# A disk that was added again got the renamed volume

**Found by** an independent test by a model, with QEMU.

**How it showed.** A guest's worker was killed. The guest reconnected, read its disk `db`, and later removed it. After `db` was renamed and created anew, the guest added `db` again, and wrote to the renamed volume.

**Cause.** A reconnection that had only read could have been a further connection beside the lost one. So the agent still expected the lost one, and took the new disk for it.

**First fix.** After such a connection the name was refused if the volume had been renamed. But a guest can also remove the disk before it has reconnected. The agent sees nothing of that, and the new disk then sends what a reconnection sends.

**Fix.** Every open of a name that is still in use is refused while its volume has another name, as in 5.0.0.

**Cost.** A guest with a plain name whose volume is renamed and whose worker is killed pauses until the volume is renamed back. A disk with `NAME@IDENTITY`, as `volume show` prints it, is not affected.

**Test.** `test_disk_that_is_added_again_never_gets_the_renamed_volume`.
