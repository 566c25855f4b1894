# The rebuild's guaranteed share throttles writes

**Found** in the benchmark of version 3.0.0 at the real size: two of three runs stalled writes for up to 2.7 s in a rebuild's first minute.

**Cause.** A backlog lowered the pacer's limit, but the guaranteed share then raised it again. So a load that fits the set only without that share filled the cache, and every write
waited for the destage. The share follows the tenants' disk traffic, which is highest while all rows and the checksum table are degraded.

**Fix (R5).** A backlog suspends the share. The journal's bytes now count as a backlog too, by the destage's own rule. A backlog that outlasts 8 × `io_timeout` is due to the load alone,
so suspension and share then alternate. Suspending it for good would stop the rebuild of a saturated set. Restoring it for good would make a long overload permanent.

| Simulated 4+2 set on a link of 25 MB/s, 6 to 9 s into a rebuild | Writes/s | p99, ms | Rebuild's part of the link |
|---|---|---|---|
| Before the rebuild | 275 | 17 | |
| Without the fix | 221 | 113 | 39% |
| With it | 270 | 24 | 13% |

At the real size, [three runs](../results-of-version-4.0.0.md#the-real-size) took the whole load with a write p99 of at most 6.2 ms in any 15 s, while 3.0.0 stalled in all three.
A set without redundancy keeps the share, by design.

**Cost.** A load that the set can only just carry leaves the rebuild little more than its floor. A saturating write load halves its rate.

**Superseded.** The suspension [stopped the rebuild of a saturated set](saturating-load-stops-a-rebuild.md), and was deleted with its tests. [This](raised-share-sustains-saturation.md) has the present cost.
