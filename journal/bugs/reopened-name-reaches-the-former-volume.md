# A disk that was added again got the renamed volume

**Found by** an independent test by a model, with QEMU.

**How it showed.** A guest's worker was killed. The guest reconnected, read its disk `db`, and later removed it. After `db` was renamed and created anew, the guest added `db` again, and wrote to the renamed volume.

**Cause.** A reconnection that had only read could have been a further connection beside the lost one. So the agent still expected the lost one, and took the new disk for it.

**Fix.** After such a connection the name is ambiguous. It opens the same volume while that has the name, and is refused otherwise.

**Still open.** If the guest removes the disk before it has reconnected, the agent sees nothing of that. The new disk then sends what a reconnection sends, and that must get the renamed volume.
Refusing both would pause each guest whose worker is killed after a rename. A disk with `NAME@IDENTITY`, as `volume show` prints it, is not affected.

**Test.** `test_disk_that_is_added_again_never_gets_the_renamed_volume`, whose second case is an expected failure.
