# Dirty rows at the real size

**Problems.** On 12 x 7.68 TB at 150,000 writes/s, an absent member misses 37,500 rows/s.

- Every row read took the slot's mutex for a lookup in a Roaring bitmap. The set took 103,000 writes/s, with 28% of the controller's samples in `Validity`.
- The snapshot filled its 48 MiB after about eleven minutes, and the member was then rebuilt from row 0.

## In memory

| Option | Verdict |
|---|---|
| A flat bitmap for each slot and mark | 234 MB each, and 12 GB in all |
| Pages on the heap | A page cannot be freed while a reader may hold it, so each member that was ever absent would keep 234 MB |
| A flat copy beside the Roaring bitmap | Twice the state, and writers still pay for Roaring under the mutex |
| One anonymous mapping for each set, with a descriptor for each page | **Chosen.** `MADV_DONTNEED` frees memory under a reader, who then reads zeros. |

A descriptor says that its 32,768 rows are all present, or lists up to three of them. Without that list, 10,000 scattered bad blocks would touch
37 MB for each member. All changes now share one mutex, which makes moving marks between slots atomic.
The engine no longer links CRoaring. It keeps the portable format, and the unit tests compare its encoding with the library's.

## In the log

An hour leaves 7% of the rows dirty, whose entropy is 85 MB, so no exact encoding fits the 64 MiB of an existing set.

| Option | Verdict |
|---|---|
| An area of p bitmaps on new sets | Existing sets need another mechanism anyway. Each snapshot, takeover and returning disk would transfer up to 470 MB. |
| Taking space from the journal | Changes the layout of a running set |
| Coarser marks in memory too | Every long absence would cost four times the catch-up |
| Coarser marks in the snapshot only | **Chosen.** The excess appears only after a change of controller. |

Widening is safe because only a slot that is recorded as out of sync has dirty rows, and it already counts as one of the p losses in every row.
The reset that it replaces was the widest case. The one new hazard is that a catch-up erases only the exact rows, so the widened rest would be
loaded for a member that is in sync. A set that becomes empty therefore logs the erasure of all rows.

Uniformly random rows on one thread of a busy AMD EPYC machine, one run each. The times are CPU seconds.

| Absent members | Absence | Dirty | Memory | Snapshot | Largest group | Dirty after a restart | Encoding | Decoding |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 min | 0.12% | 229 MiB | 4.5 MiB | 1 | 0.12% | 0.17 | 0.23 |
| 1 | 10 min | 1.19% | 231 MiB | 42.9 MiB | 1 | 1.19% | 0.37 | 0.25 |
| 1 | 1 h | 6.95% | 232 MiB | 47.9 MiB | 8 | 30% | 0.40 | 0.20 |
| 2 | 10 min | 1.19% | 457 MiB | 47.9 MiB | 16 | 12% | 0.96 | 0.46 |
| 2 | 1 h | 6.95% | 457 MiB | 47.9 MiB | 16 | 58% | 0.85 | 0.42 |

The changes are 0.33 MB/s for each absent member. A full snapshot follows 8 MiB of them, where it followed 4 MiB, so each disk gets a computed
2.3 MB/s for each absent member, however long the absence is. The longest step of the control thread was 6 ms. The dirty rows no longer pass
through the final concatenation, which took 72 to 144 ms.

The first decoder inserted one run of groups at a time, and took 1.7 and 2.7 s for the two rows of one hour. It now expands whole pages.
