# A member rejoined through a second path while the first still held writes

**Found by** an independent tester (a model) of local drives.

**Symptom.** The first paths of three dual-port drives held writes. The members rejoined through their second paths. When the first paths resumed, their
old writes replaced newer ones on more than p members.

**Cause.** The only fence against late writes is `O_EXCL`, which covers one device node and not the drive.

**Fix.** Before a takeover or a session writes to a disk at another path than its last one, `check_previous_path` asks whether that path is still held.
The holder may be this process, the helper of one that has ended, or a second controller. The last path comes from the disk's own checkpoint, or from
the last session, because `disk online` changes the recorded address before the session starts.

A held path alone must not block a member, because device names are exchanged at a boot. So a path is ignored if it has another serial number or
answers with another disk's superblock. A lock by serial number was rejected, since logical volumes and many virtual drives have none.

**Cost.** A member cannot use its second path until the first has completed its requests or is removed.

**Test.** `tests/e2e/test_second_path.py`. Before the fix, the member joined at once.
