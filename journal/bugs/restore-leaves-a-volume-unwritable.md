# A restore leaves a volume with its own snapshot unwritable

**Found by** an independent test by a model, minutes after the [claim of a send](../send-claims.md) had been added. No release has it.

**How it showed.** `send --force` restored a backup into a volume that had a snapshot, in a set with 4 MiB free, and exited with 0. Every write of the guest then got ENOSPC.

**Cause.** The send marked each target as received, which released the reservation of its snapshots, and spent that space on the copy and on a further snapshot.

**Fix.** A target that clients write keeps its reservation. A restore omits its snapshot if that does not fit, and says so. Any other send reserves the snapshot's space before its first write.

**Cost.** None was seen.

**Tests.** `test_restore_leaves_a_volume_with_its_own_snapshot_writable` and `test_copy_into_a_volume_with_clients_has_the_space_of_its_snapshot_first`.
