# Held rows turn the delay of a slow disk into write errors

**Found** by an independent test by a model, on e830eaf9.

**Symptom.** In a 3+1 set, one disk had 2 unknown sectors that stayed unreadable, and a second was offline or evicted, so at most 2 rows were held. A third was then throttled to 2 MB/s.
Writes of 1 MiB all over the volume failed with EIO after 3.4 s, as did `volume create`. That happened in 4 of 4 runs, with 5 to 12 errors in 15 to 20 s. No data was lost.
It breaks P7, by which a slow disk only delays a request.

One run each had no error without the sectors (writes waited up to 13 s), without the throttle, and on 5.0.0 with all three faults.

**Cause**, from reading the code. The callback that `Destager::publish_batch` passes for a held write returns false once no intent has been trimmed for `commit_allowance`, whatever delays the trim.
That raises `tail_holding_member_count`, so `are_writes_blocked()` holds for every volume. Since 49cbc2f3, an offline member holds such rows too.

**Open.** No fix has been tried.

**Expected failures.** `HeldRowTest.SlowDiskOnlyDelaysWritesToOtherRows`. At 4 ms per home block, 16 of its 64 writes fail, and none without the sectors. At 3 ms none fails.
