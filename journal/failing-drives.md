# Drives that fail while they answer

**Problem.** A member that failed every read, or disconnected six times in 24 s, or was 25 times as slow as the others left health OK and the spare
unused. Only an absence of `spare_timeout` gave a disk up. The thresholds below are a judgement, and were not fitted to data from real drives.

| Question | Choice | Reason |
|---|---|---|
| Replace or copy? | Copy | The old disk stays a member, so a false alarm costs a spare and never redundancy. |
| Which error count? | 100 media and checksum errors | One bad area gives a few errors, which a repair ends. The counts are in the checkpoint already, so the warning survives a restart. |
| Does the member count toward the tolerated failures? | Not until a minute after its last symptom | A burst on three members would otherwise leave a working set critical until an operator came. |
| Which latency? | Also 12 times the median, above 1 ms | The limit of four times the median plus 10 ms is 150 times the latency of an NVMe drive. |
| Who gets the last spare? | A disconnected member | It has lost redundancy already. A copy that has begun is not preempted. |

The first version counted every disconnect. Six tests of the absence timer then failed, because a replacement that flapped during its rebuild was
copied away as soon as it had finished. Now a disconnect counts only if the member was in sync since the previous one. A disk that never gets back
into sync is the absence timer's case, and health reports it as not in sync meanwhile.

Members on one drive are recognized by model and serial number. That misses logical volumes and `nbd://` disks, which report none.
