# A snapshot of thousands of volumes deposed the controller

**Found** by an independent test by a model.

**How it showed.** `snapshot create --all` on 3,000 or more volumes let the lease expire, and a standby took over.

**Cause.** The first extent of each log recomputed the totals of all volumes, and each replaced entry encoded its whole table block twice. Both ran without a pause on the thread that renews the lease.

**Fix.** An allocation adjusts the totals, and a change encodes each block once.

**Test.** `test_snapshot_of_4096_volumes_keeps_the_term`.
