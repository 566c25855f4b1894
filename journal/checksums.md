# Per-block checksums

## Problem

One flipped data bit was answered to the tenant, went into both parities at the next write of its row, and was copied by a rebuild.
A rebuild that met it could only mark the whole row. Marks also stopped at a limit, after which the rebuild repeated one window for ever.

## Where the checksums are

| Option | Why not |
|---|---|
| Beside the block, or in pages on the same member | A disk that loses a write loses the checksum too |
| Drive metadata (4096+8) | Common drives and NBD lack it |
| A table updated in place | 150,000 uniform writes/s touch 150,000 table blocks/s, each with parity |
| **A table with a log** | Chosen |

## How the table is written

| Option | Cost for each merged table block | Verdict |
|---|---|---|
| Through a lane, like the catalog | 1.25 journal + 1.2 home writes | The lane's tail would wait for the log, and the log for the lane's journal space. Rejected for that cycle. |
| The log as a journal of its own | No home writes | A journal must be empty at a clean stop and before a replaced disk's fragments are forgotten, so it cannot hold minutes of changes |
| **Whole rows without an intent, and two copies of each region** | 1.2 home writes | Chosen. It costs 0.2% of the capacity and not 0.1%. |

The rows go through the overlay and the home writers, so absent members, copies and rebuild windows needed no new code. After a crash the
rows that may have been in flight are zeroed, only so that `ecvol check` finds every row consistent.

The intents did not have to change. Replay has each block's new content, and computes its entry again.

A first plan had one generation for each region and merged every region in every pass. A light load fills the log with almost empty rows
in twenty minutes, and would have rewritten 77 GB each time. A region with few changes is therefore logged again instead.

Cells of 512 bytes were dropped for whole blocks, because the disk interface reads 4 KiB.

A log for each region, loaded on demand, would bound the first request's wait after a takeover. Under uniform load every region is needed
at once, so it only moves the wait. The single log is loaded by all rebuild threads, newest first, and reads are verified by parity meanwhile.

## Wrong guesses

- **One log write in flight is enough.** Behind a disk with 300 ms of latency it doubled the time for which the journal was held, and the
  longest request of `ProgressTest.SlowDiskInSyncDoesNotDelayATakeover` rose to 2.4 s against a limit of 2 s. Writes are now pipelined in a window.
- **Reads can be verified by parity while the log loads.** With a full log at the real size and the main job's reads, the elevenfold
  reads starved the load, which took 56 s on a machine with a load average of 100. Only 16 rows are now read early at a time. The load
  also appends to a vector for each region, and builds a region's hash table at its first use.
- **The overlay is always right.** A read-modify-write carries an error of the old parity into the new one, and a row that is written
  all the time never leaves the overlay, so a scrub could never repair it. A published parity can now be marked, and the next destage
  then computes it from the data.
- **A scrub can skip free extents.** Garbage in one stays there after the allocation. Reading them would make a scrub of an empty
  7.68 TB set take an hour, so they are zeroed again.
- **The walker can wait until a damaged log has been reset.** With data loss accepted, the reset's write waited for a member that waited
  for the walker.
- **One decoded block checks a rebuilt parity.** A write that a data member and a parity member both lost decodes correctly, and gives a
  stale parity. For a parity target every data block is checked.

## A block that cannot be destaged

With two dead disks and an unreadable old block, the new parity cannot be computed. Declaring the row's other blocks lost would destroy
what the disks may still bring back, and writing the data without parity fails if its own member is dead. The block is journaled again
instead, every eighth of the absence timeout, until a disk returns or is replaced.

## Rows of format version 1

Verifying their reads by parity would multiply the reads by eleven for hours, and for ever in a full set, so they stay unverified until
their checksums exist. A block that contradicts both parities is not repaired automatically there: version 1 could put the error of an
overwritten block into both parities, and the repair would then destroy the right data.

## When the table itself is lost beside p dead disks

Nothing can then check a block. Three rules were tried:

| Rule | Result |
|---|---|
| Believe every block | With one member full of garbage, the rebuild decoded garbage and the recomputation gave it checksums. An end-to-end test found this. |
| Distrust a member that ever had a checksum error | One flipped bit in the log would turn three tenths of a set into errors |
| **Distrust a member with wrong bytes in two rows** | Chosen. A damaged table block makes the reader check the rest of its region, so that the evidence exists before anything is believed. |

A review then showed that two flipped bits in the log, beside two dead disks, cost half of a volume, because the whole table was given up.
The rows of the log that are intact are now loaded all the same. Their entries may be outdated, so they are only hints: a match confirms a
distrusted block, and a mismatch proves nothing.

## Cost and gain

Version 1.0.0 (`5d944cb`) and `7e0548d` ran alternately on one 32-vCPU EPYC host, three times each, with
`ecvol-bench run --runs 1 --healthy 4s --cycles 6s --duration 3s --disk-size 2GiB`. The host was noisy in the first pair. The comparison
includes the new pacer and every other change, so it does not isolate the cost of the checksums.

| Measure | 1.0.0 | `7e0548d` |
|---|---|---|
| Skewed: GB/s | 0.74, 0.86, 1.00 | 0.87, 1.06, 0.99 |
| Write p99, ms | 10.49, 2.95, 1.47 | 5.24, 4.13, 1.87 |
| Read p99, ms | 6.95, 2.00, 1.08 | 2.82, 1.93, 1.44 |
| Healthy write p99, ms | 4.13, 1.28, 0.85 | 2.95, 1.61, 1.28 |
| Bytes written per tenant byte | 6.93, 7.15, 7.22 | 6.85, 7.00, 7.02 |
| Backlog, MiB | 46, 43, 43 | 55, 54, 54 |
| Longest request, ms | | 41, 26, 39 |
| Uniform: GB/s | 0.57, 0.68, 0.71 | 0.53, 0.70, 0.74 |
| Write p99, ms | 4.72, 2.88, 1.61 | 4.59, 3.21, 2.62 |
| Read p99, ms | 4.13, 2.49, 1.51 | 4.06, 2.62, 2.16 |
| Healthy write p99, ms | 4.00, 3.28, 0.92 | 2.82, 0.97, 0.95 |
| Bytes written per tenant byte | 8.84, 8.96, 9.17 | 8.70, 9.14, 9.20 |
| Backlog, MiB | 74, 69, 71 | 146, 110, 92 |
| Longest request, ms | | 21, 30, 12 |
| Uniform without the cache: GB/s | | 0.42, 0.52, 0.43 |
| Write p99, ms | | 2.82, 2.88, 4.13 |
| Read p99, ms | | 3.60, 4.06, 5.37 |
| Backlog, MiB | | 202, 149, 209 |
| Rebuild without load, GB/s | 2.31, 2.47, 2.72 | 2.29, 2.34, 2.15 |
| `bursts`: GB/s | 0.79, 0.79, 0.78 | 0.93, 0.98, 0.66 |
| Write p99, ms | 8.65, 7.60, 6.42 | 45.09, 6.68, 10.22 |

The rebuild under load is as fast as before. In the two quiet pairs its write p99 is higher, and the rebuild without load is slower in
all three. Without the cache, the rebuild keeps 61% of its rate, where the target is 85%.

With a full log at the real size (`tests/scale/measure_takeover.py`), the first read after a takeover took 1.69, 1.63 and 1.61 s, and the
log was loaded after 2.75, 2.13 and 2.00 s. The peak resident memory was 2,364, 2,229 and 2,266 MiB before the takeover, and 4,839, 4,765
and 4,574 MiB after it.

The takeover then waited a quarter of the lease for a log that cannot load in that time, and each region's vector doubled up to its size. It now
serves at once, and the vectors start with their expected capacity. The host was busy (load average 50 to 170), and the load reached
different rates, so only runs of one row compare.

| Writes/s after the takeover | First read before, s | After | Peak before, MiB | After |
|---|---|---|---|---|
| 80,000 and 111,000 | 1.63 | 1.21 | 4,710 | 4,388 |
| 20,000 to 62,000 | 1.28, 1.46, 1.36 | 1.10, 1.11, 1.11, 1.17, 1.14 | 2,341, 2,349, 2,415 | 2,201, 2,195, 2,188, 2,184, 2,199 |

The later version of the second row also has the intents without parity. Of the 4,388 MiB, 2,816 were blocks: the full log holds the tails
until its pass ends, so the journal reaches `max_journal_bytes`. A lower limit would meet the target, but that limit is also what absorbs a hung disk.
