# Hundreds of agents that started together deposed the controller

**Found** by an independent test by a model, on cd0e5467.

**How it showed.** With 4,096 volumes, 300 idle agents started at once. Within 25 s the term rose from 2 to 6, and a client got EIO after 21 s. So did 300 simultaneous `NBD_OPT_LIST`, and 8,000 new connections.

**Cause.** Every operation runs on the control thread, which also renews the lease, and all that had arrived ran without a poll in between. Each sweep and each list copied every volume, and each connection's update of its name holder recomputed the totals of all volumes.

**Fix.** Operations start in time slices of 1 ms, with a pause after each. Requests that need a few volumes select them with a filter, and an update of attributes visits no other volume. [The measurements and the other options](../control-thread.md).

**Tests.** `OperationBurstTest.DoesNotDelayTheLease`, `AttributeUpdateBurstTest.EveryUpdateOfSeveralBatchesIsCommittedOnce`.
