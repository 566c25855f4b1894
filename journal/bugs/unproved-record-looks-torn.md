# An acknowledged record without a proof of its commit looks torn

**Found** in an earlier review and documented as a limit of version 3.0.0. An independent tester (a model) showed it on the programs.

**How it showed.** The controller crashed within 20 ms of a write. Two of the three members with its record died, and the third had a flipped bit.
The block read as its old content, without an error.

**Cause.** Until a checkpoint, a later record or an intent proves the commit, an undecodable record cannot be told from one that the crash tore.

| Option | Verdict |
|---|---|
| Wait for the operator if a corrupt fragment is found beside p absent members | An ordinary power loss with p dead disks would stop the set, and a lost write leaves no fragment to find. Not built. |
| Acknowledge only after a checkpoint | It at least doubles the latency of every write. The proof is on k members too, so p dead ones and k - p lost writes remove it: one, in a 2+1 set. Not built. |
| One more fragment | Chosen. The data survives, where a proof would only give an error. |

**Fix (J17).** A data record gets w + p + 1 fragments if that many members are responsive. The acknowledgement does without the last one only if it is late
and no responsive member is left, so one hung disk still delays no write.

**What remains.** p + 2 lost or corrupt fragments within that time, or p + 1 if the record had no spare. No design removes this: whatever is stored
before the acknowledgement, disks that lose all of it leave the state from before the write. A torn spare fragment that was given up can count as a checksum error of its member.

The tester's script still fails because it corrupts every fragment that it does not kill, which is now p + 2 faults. With the one flipped bit of the report, it passed five of five attempts.
Stopping the recovery at those bytes is no fix: a power loss that tears the two reachable fragments of an unacknowledged write leaves the same ones (`RecordWithoutAProofCountsAsTorn`),
and two lost writes in place of the flips leave none.

**Cost.** `ecvol-bench run --runs 1 --healthy 3s --cycles 6s --duration 3s --distributions uniform --disk-size 2GiB --skip-read-back --scenarios rebuild,sustained`,
alternately on an otherwise idle machine with 32 AMD EPYC vCPUs. Both versions carried 150,000 writes/s during the rebuild. Only the bytes written differ by more than the runs do.

| Three runs each | Before | After |
|---|---|---|
| Rebuild, GB/s | 0.69, 0.95, 0.92 | 0.79, 0.91, 0.94 |
| Write p99 during the rebuild, ms | 3.8, 2.4, 2.3 | 2.9, 2.0, 2.2 |
| Longest request, ms | 138, 16, 17 | 18, 75, 20 |
| Bytes written per tenant byte | 6.5, 6.7, 6.7 | 7.4, 7.8, 7.5 |
| Sustained writes/s | 319,000, 355,000, 348,000 | 319,000, 369,000, 349,000 |

Local drives and the real size are unmeasured. Small records also fill the journal up to a third sooner.

**Test.** `LostRecordTest.RecordWithoutAProofSurvivesPDeadMembersAndACorruptFragment`, for mirrored and for erasure-coded records.
What remains is a [limit](../../docs/promises.md#limits). The event `write_dropped` reports it (`LostRecordTest.RecordWithoutAProofIsReportedWithTheLaterOnes`).
