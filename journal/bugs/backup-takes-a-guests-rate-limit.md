# A backup took a guest's rate limit

**Found by** an independent test by a model.

**Symptom.** A guest at a fifth of its bandwidth limit fell from 1,000 to 137 requests/s during a backup.

**Cause.** Both took their tokens in arrival order, so the guest got one request of 4 KiB for each 256 KiB of the backup.

**Fix.** While the volume has had a request within a second, its snapshots' requests are spaced to half of the limits. The guest then kept its 1,000 requests/s at 0.8 ms.
A bucket of their own would have doubled a tenant's limit.

**Cost.** The backup of a limited volume in use can take twice as long.

**Tests.** `VolumeAdmissionTest.SnapshotGetsHalfOfTheLimitBesideAGuestAndAllOfItAlone`.
