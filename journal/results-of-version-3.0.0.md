# Results of version 3.0.0

Each table has alternating runs on one virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Different tables had different hosts. The load is uniform.
No request failed and no block was wrong. `docs/benchmark.md` has the commands.

## 4 GiB disks

| Measure | aa73287 (2.0.0) | bc31abd |
|---|---|---|
| Rebuild under load, GB/s | 0.86, 1.04, 0.96 | 1.00, 1.10, 1.15 |
| Its write p99, ms | 12.8, 1.93, 2.23 | 1.77, 1.54, 2.06 |
| Its longest request, ms | 89, 13, 31 | 13, 9, 35 |
| `idle_rebuild`, GB/s | 2.39, 2.67, 2.70 | 2.41, 2.63, 2.51 |
| `disk_outage`, longest request, ms | 44, 183, 123 | 16.8, 16.6, 17.7 |
| `sustained`, thousand writes/s | 283, 295, 297 | 300, 297, 318 |
| Its bytes written per tenant byte | 4.18, 4.18, 4.18 | 4.69, 4.50, 4.33 |
| `sequential_write`, GB/s | 2.48, 2.63, 2.55 | 2.67, 2.67, 2.84 |
| `light_load`, GB/s | 2.36, 2.58, 2.39 | 2.44, 2.46, 2.62 |
| Its write p99, ms | 2.42, 1.54, 1.97 | 1.41, 1.74, 1.34 |
| Emulated local drives, GB/s | Not run | 0.86, 0.82, 1.08 |
| Their write p99, ms | Not run | 3.47, 2.75, 3.15 |

`sustained` writes 4 to 12% more bytes, and the cause is unknown. An earlier series at cc6e770, with phases of 2 s, gave 312, 265 and 245 thousand writes/s against
303, 286 and 276, and a rebuild of 1.08, 1.13 and 1.10 GB/s against 0.89, 1.02 and 1.10.

## 12 × 7.68 TB

76dc749 has the new test bed and XXH3, with the merge, dirty rows, cache and windows of 2.0.0. Each phase lasted up to 20 s, and inherited the queue of the one before it.
So the later phases show the capacity under overload, and the changes are measured only together.

| Thousand writes/s of 150 | 76dc749 | dde9d43 |
|---|---|---|
| Healthy | 89 (4.7 cores of steal), 150, 150 | 150, 150, 150 |
| One member absent | 72, 102, 113 | 150, 150, 146 |
| Catching up | 93, 111, 126 | 132, 150, 142 |
| Rebuilding | 106, 117, 135 | 106, 127, 120 |
| The rebuild's GB/s | 0.31, 0.30, 0.29 | 0.20, 0.23, 0.25 |
| The catch-up's GB/s | 0.11, 0.15, 0.18 | 0.10, 0.11, 0.13 |

In a separate run of 127 s, the log stayed below 88%, nothing waited for it, and the merge took 265 to 284 regions/s. The cache then filled a slot at every miss,
and allocated 9 GiB in the first 10 s, with 0.6 to 3 cores of steal. It now fills on reuse, so under a uniform load it stays nearly empty for minutes.

### Why an overload did not end

A profile of an overloaded rebuild showed the destage threads 44% busy, and the twelve CPUs of the disks and the rebuild threads saturated. The destage took
96 MiB of unsettled writes as proof that its own threads were behind, and gave every batch to the rebuild threads. At the real size that much is unsettled whenever the
disks are slow, and the batches made them slower. It now also requires its thread to be 90% busy. This change by itself:

| The second 15 s of a rebuild | 15246b2 | bc31abd |
|---|---|---|
| Thousand writes/s | 134, 141, 147 | 142, 151, 150 |
| Write p50, ms | 2,953, 1,510, 51 | 11.8, 2.0, 1.7 |
| Write p99, ms | 4,966, 3,355, 1,376 | 2,047, 1,107, 319 |
| GB/s | 0.26, 0.27, 0.26 | 0.30, 0.32, 0.31 |

The set then uses 25 of its 26 cores, and its backlog is 0.7 to 1.0 GiB. The candidates that remain unmeasured are the cold cache, the table that is degraded until
the rebuild's end, the merge on the disks' CPUs, and the dirty rows of the former disk.

### The start of a rebuild is no faster

On another host, 20 s of a rebuild followed 10 s of healthy load. Both commits are overloaded. The new one rebuilds about a sixth more slowly and needs more memory,
and the cause has not been isolated. Its merge also falls behind, at 205 to 237 regions/s, which a run this short does not carry to the point at which the rebuild yields.

| Measure | 76dc749 | 433836b |
|---|---|---|
| Thousand writes/s | 117, 135, 142 | 138, 139, 134 |
| Write p99, s | 6.8, 3.0, 2.6 | 2.7, 2.7, 3.8 |
| GB/s | 0.38, 0.29, 0.34 | 0.28, 0.29, 0.26 |
| Memory beside the cache, GiB | 2.7, 3.3, 3.2 | 4.4, 3.9, 4.6 |
| Checksum cache, GiB | 16 to 17 | 0.2 |

## The simulator

Seeds 2,000,001 to 2,007,000 at 15246b2 gave no wrong answer. Seed 2005902 ends with one bad block without a cause, which 5caee9e has fixed.

Those runs kept transient media errors off the checksum table while a member had checksum errors. Without that exclusion, and with more frequent transient errors,
later runs found a wrong answer and several ways to keep bad blocks. [Unreadable blocks](unreadable-blocks.md#more-frequent-transient-errors) has their causes and fixes.
