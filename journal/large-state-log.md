# A state log of tens of MiB

**Problem.** A member that is absent under 150,000 uniform writes/s of a 10+2 set misses 37,500 rows/s, so its log reaches
64 MiB in minutes. No test had a log of that size. CPU seconds of one thread for one 7.68 TB member with random dirty rows, on a
busy AMD EPYC machine, one run each:

| Dirty rows in the snapshot | Snapshot | Encoding it | Copying it for 12 disks | Decoding the longest log | With at most 16 MiB of changes | And in row order |
|---|---|---|---|---|---|---|
| 3 million | 5.9 MiB | 0.08 | 0.08 | 1.7 | 1.2 (the same log) | 0.44 |
| 11 million | 21 MiB | 0.11 | 0.21 | 10.4 | 2.6 | 0.62 |
| 23.5 million | 45 MiB | 0.19 | 0.56 | 5.5 | 3.4 (almost the same log) | 0.68 |

The lease is 0.75 s. A compaction encoded, copied and sent the whole log before the next superblock, so reads lost their lease
and a standby could take over. A takeover decoded the log between its promise and its first checkpoint, so a second standby
would preempt it, and be preempted in turn.

| Option | Verdict |
|---|---|
| A smaller log | Rejected: a full rebuild would follow a shorter absence |
| Only faster decoding | Not enough: 0.68 s is too close to the lease, and the transfer depends on the network |
| Superblock writes between 1 MiB parts of the log, and during the decoding | Chosen, with the faster decoding. A standby watches `write_count`, so the format is unchanged. |

**Review.** The random runs use logs of at most 64 KiB, so only the directed tests of `large_state_test.cc` reach this code. A
temporary build that forced it (4 KiB parts, a repeated superblock before one checkpoint in eight, a decoding of up to one lease,
a promise before each part that is read) passed 1,500 seeds. The directed tests found two faults:

- The takeover read the whole log before its promise. When that took longer than the lease, two standbys preempted each other
  without end. The promise is now written between the parts of a slow read. Repeating the superblock without the promise would
  not be enough, because a standby does not wait for silence after a clean stop. A short or fast read still precedes the
  promise, so a takeover that cannot read such a log leaves none.
- When the zeroing of a deleted volume ended while a stop waited for the destage, the stop was recorded as clean with catalog
  records in the journal. The next start replayed them, so nothing was lost. The stop now waits for them.

**What remains.** Encoding a snapshot holds the slot's mutex, which reads and destages need, for up to 0.2 s. The limit on
changes makes that happen every 50 s at the rate above. A returning member gets the whole log, one part at a time, before its
first confirmation, and under load it is left out again if that takes over 1.5 s.
A disk that needs over a quarter of the lease for one request during the decoding gets no further promise until its session
starts.
