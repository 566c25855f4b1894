# A saturating load left the rebuild 1 to 2.4% of its idle rate

**Found by** `ecvol-bench run --scenarios saturated`, and by a run at the real size whose host withheld CPUs.

**Symptom.** Beside a closed loop of writes, a disk of 7.68 TB would have needed over a day.

**Cause.** A backlog of the destage or a nearly full checksum log suspended the share for 36 s at a time, and the log also suspended the floor. A small journal throttles the writes without any backlog,
and the latency target then held the rebuild at a third of the bytes, which is a fifth of its idle rate.

**Fix.** Nothing suspends the share or the floor, and a saturated set gives a larger share. [The pacer's entry](../pacer.md#a-share-that-is-never-suspended) has the options and the figures.

**Cost.** An overloaded set takes about 5 to 10% fewer writes during a rebuild where CPUs limit it, and about half as many where a link or the drives' bytes do. A queue of an open-loop load drains later.

**Tests.** `SaturationTest.*`, `PacerShareTest.*`, `SaturationDetectorTest.*`.
