# A full set gave up snapshots under default settings

**Found** by an independent test by a model. The manual of 5.0.0 described it as the design.

**How it showed.** After another volume had taken the free space, overwriting a volume made its snapshot expire. Health stayed `OK`.

**Cause.** The default reserve was 0, and a write that lacked an extent let a snapshot expire.

**Fix.** A creation [reserves what the volume can overwrite](../snapshot-space.md), or is refused. Only an explicit reserve permits an expiry. Health and two alerts report expired and unprotected snapshots.

**Tests.** `SnapshotReservationTest`, `SnapshotSpaceRuleTest` and `test_snapshot_space.py`. The random runs fail if a snapshot expires without consent. Tests that expected an expiry now set a reserve of 0.

**Cost.** Free space of the volume's allocated size.
