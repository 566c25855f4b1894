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

## Compaction in the background

Encoding a snapshot held the slot's mutex, which reads and destages need. A snapshot need not be consistent, because each change sets its rows
regardless of their state: any mixture of states, followed by every change since its start, is exact. So one bitmap at a time is copied under the
mutex. A shadow copy of all marks was rejected for its memory. Three runs each for a snapshot of 45 MiB, at a load average of 70 on 32 CPUs:

| | Longest stall of a reader | Longest step of the control thread | Whole snapshot |
|---|---|---|---|
| Under the mutex | 168, 186, 189 ms | 169, 186, 191 ms | The same |
| Bitmap by bitmap | 12, 4, 4 ms | 144, 72, 82 ms | 818, 430, 426 ms |

The long step that remains is the final concatenation, which holds no lock. The new log is written to the other half between checkpoints,
and a new term or a returning disk goes on with the log that the disk has. The changes are compacted at 4 MiB instead of 16, which shortens the
decoding. The takeover with such a log was not measured again.

## Overflow

One bit for each row, mark and member is 5.6 GB on 12 disks of 7.68 TB, and the log has 64 MiB. Overflow used to stop the set.

| Option | Verdict |
|---|---|
| A log for the worst case | Existing sets have no room, and each compaction would write gigabytes to every disk. |
| Leave repairable marks out | A parity that a destage skipped would be believed after a crash. |
| Widen marks to aligned groups of rows, in memory too | Good blocks would fail at once. |
| Widen them in the log only | **Chosen.** The excess appears only after a restart, and never as a wrong answer. |

The first group size is an extent, and a widened loss skips the rows in which the member holds parity. So the loss of a whole member, which
takes 39 MB as bitmaps, is recorded exactly in a few ranges.
