# A moved set showed a rebuild of a member that was in sync

**Found by** a model, from reading, and reproduced in the simulator.

**Cause.** A set that moves during a copy forgets the address of a target that is not listed. The status kept the copy's progress, which without that address describes a rebuild of the member.

**Fix.** Such a copy has no progress in the status. It is reported as abandoned after `spare_timeout`, as before.

**Test.** `CheckpointStatusTest.MovedSet*`.
