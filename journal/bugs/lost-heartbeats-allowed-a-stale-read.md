# Lost heartbeats let a cut-off controller answer stale reads

**Found by** an independent tester (a model) of the lease.

**Symptom.** The two controllers of a 2+1 set reached one disk in common, which acknowledged and lost the last heartbeats. After the takeover, the old controller answered reads with old data for about 0.3 s.

**Cause.** The successor counted the old lease from the last change that it had seen on its reserved disks. With only k of them, just one need have confirmed that lease.

**Fix.** A takeover with only k members counts the lease from after its reservations. With more, at least two reserved disks have confirmed it.

**Rejected.** The same wait whenever any member is missing would delay every failover of a degraded set. Without it, a stale read takes two or more disks that lose their heartbeats together, and with the missing members more than p faults.

**Cost.** With p members missing, a failover or a start after a crash takes up to one more `lease_duration`.

**Test.** `LostHeartbeatTest.OnlySharedDiskCausesNoStaleRead`.
