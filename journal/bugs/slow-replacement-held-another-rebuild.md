# One slow replacement set the pace of the other member's rebuild

**Found by** an independent tester (a model) of the membership.

**Symptom.** Two members were rebuilt, and one new disk wrote 500 KB/s. The other rebuild ran at the same rate, so the set stayed without redundancy.

**Cause.** Rebuilds with the same cursor share their windows, and one that is slightly ahead waits for the other. Both rules assumed equal disks.

**Fix.** Each pass measures the share of its windows' time that each target's writes take. A rebuild above seven eighths pauses while one below that can advance.
Running both separately was rejected without a trial, because the slow one's windows would use up the pacer's limit.

**Cost.** The survivors are read twice in that case, and the slow member is finished later. Each window's write reads the clock twice; speed was not measured.

**Tests.** `SlowReplacementTest.*`, for a common and for a staggered start.
