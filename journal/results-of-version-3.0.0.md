# Results of version 3.0.0

## 66f82ed against aa73287 (2.0.0)

The two commits ran alternately, three times each and aa73287 first, on one virtual machine with 32 AMD EPYC vCPUs that ran nothing else. There was no warm-up run, and no run
was discarded. Each cell lists the runs in order. [The manual](../docs/benchmark.md#the-main-job) has the commands, of which aa73287 ran only the first. The load is uniform, and the runs are far
shorter than the reference. No request failed and no read returned a wrong block. Only the first command includes the final read-back.

The host was busiest during the first pair: the vCPUs waited 7.9, 0.31 and 0.17 s in aa73287's runs of 68 to 93 s, and 4.3, 1.1 and 1.4 s in 66f82ed's runs of about 313 s.

**Both test beds have changed since bc31abd, so part of the gains over the older sections is not the controller's.** The compact store now [uses `sendfile`](real-size-rebuild.md), and
the [NVMe emulator](local-drives.md) and the [load generator](read-bursts.md) were fixed. The real-size rebuild also runs for 120 s instead of 30 s, and after a longer load.
The change of the prefault thread in 8287e14 came after these runs.

### Stand-in disks of 4 GiB

| Measure | aa73287 | 66f82ed | Medians |
|---|---|---|---|
| Rebuild under load, GB/s | 0.622, 0.947, 1.35 | 0.851, 0.994, 0.976 | 0.947; 0.976 |
| Its write p99, ms | 16.3, 1.93, 1.44 | 2.75, 1.90, 1.80 | 1.93; 1.90 |
| Write p99 before it, ms | 2.29, 1.05, 0.885 | 1.34, 0.836, 0.868 | 1.05; 0.868 |
| Their ratio (computed) | 7.12, 1.84, 1.63 | 2.05, 2.27, 2.07 | 1.84; 2.07 |
| Its read p99, ms | 9.18, 1.77, 1.28 | 2.75, 1.84, 1.67 | 1.77; 1.84 |
| Its longest request, ms | 106, 24.1, 13.6 | 21.7, 16.0, 10.8 | 24.1; 16.0 |
| Bytes written per tenant byte before it | 6.28, 6.76, 7.02 | 6.53, 6.88, 6.87 | 6.76; 6.87 |
| `idle_rebuild`, GB/s | 2.03, 2.56, 2.81 | 2.34, 2.52, 2.59 | 2.56; 2.52 |
| `disk_outage`, longest request, ms | 196, 114, 151 | 10.8, 10.4, 10.5 | 151; 10.5 |
| `sustained`, thousand writes/s | 263, 287, 306 | 303, 322, 307 | 287; 307 |
| Its bytes written per tenant byte | 4.18, 4.19, 4.17 | 4.20, 4.34, 4.18 | 4.18; 4.20 |
| `sequential_write`, GB/s | 2.39, 2.33, 2.95 | 2.97, 3.42, 3.10 | 2.39; 3.10 |
| `light_load`, GB/s | 2.27, 2.38, 2.55 | 2.50, 2.44, 2.38 | 2.38; 2.44 |
| Its write p99, ms | 1.87, 1.54, 1.38 | 1.25, 1.38, 1.97 | 1.54; 1.38 |

The two commits' ranges overlap in every row but `disk_outage` and `sequential_write`, so these runs show no gain in the rebuild's rate. The fastest rebuild under load was aa73287's.
The median of 66f82ed is worse in five rows: the p99 ratio, the read p99, `idle_rebuild` and both write amplifications.

### Emulated local drives and the boot storm

| Measure at 66f82ed | `rebuild` on local drives of 4 GiB | `boot_storm` on stand-in disks of 1 GiB |
|---|---|---|
| Rebuild, GB/s | 0.806, 1.04, 0.588 | 0.332, 0.433, 0.293 |
| Its write p99, ms | 4.85, 3.54, 2.69 | 8.65, 5.90, 6.42 |
| Write p99 before it, ms | 3.41, 0.967, 1.47 | 7.08, 3.28, 4.59 |
| Its read p99, ms | 5.24, 2.75, 2.42 | |
| Its longest request, ms | 23.3, 14.9, 10.7 | |
| Bytes written per tenant byte | 5.20, 5.63, 5.41 | |
| Controller CPU time per request, µs | 49.0, 46.5, 49.1 | |

On local drives, the median rate and write p99 are worse than bc31abd's 0.86 GB/s and 3.15 ms, which come from another series.

### The real size

A phase shorter than a minute is its own worst minute. Nothing waited for the checksum log in any phase. The catch-up took 16.4, 15.1 and 11.1 s.

| Phase at 66f82ed | Thousand writes/s, worst minute | Write p99, worst minute, ms | Bytes written per tenant byte | Memory beside the cache, GiB |
|---|---|---|---|---|
| Healthy, 15 s | 149.7, 149.7, 149.7 | 2.03, 1.38, 1.57 | 6.55, 6.84, 6.75 | 2.34, 2.29, 2.28 |
| Scrubbing, 15 s | 150.0, 150.0, 150.0 | 2.69, 2.00, 2.23 | 6.34, 6.53, 6.53 | 2.33, 2.39, 2.54 |
| One member absent, 20 s | 149.9, 149.9, 149.9 | 2.69, 1.70, 1.64 | 6.37, 6.72, 6.77 | 2.59, 2.63, 2.81 |
| Catching up | 150.0, 150.0, 150.0 | 3.67, 3.21, 2.49 | 6.16, 6.40, 6.44 | 3.27, 4.20, 2.85 |
| Rebuilding, 120 s | 149.9, 149.9, 149.9 | 2,751, 2.95, 222 | 5.71, 6.67, 6.60 | 6.03, 4.60, 5.79 |

| Rebuild under load | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 7.68 TB, the first 120 s, GB/s | 0.413 | 0.926 | 0.898 |
| 4 GiB, GB/s | 0.851 | 0.994 | 0.976 |
| The real-size rate as a share of the small-disk rate | 49% | 93% | 92% |

| Seconds of the rebuild | Write p99, ms | GB/s | Checksum log, % | Checksum cache, GiB | Steal, cores |
|---|---|---|---|---|---|
| 0 to 30 | 2,013, 3.28, 327 | 0.18, 0.49, 0.37 | 88.9, 87.9, 88.8 | 23.5, 23.5, 22.8 | 0, 0, 0 |
| 30 to 60 | 2,953, 1.64, 1.61 | 0.24, 1.08, 1.15 | 91.2, 87.4, 87.4 | 27.5, 27.3, 27.0 | 0, 0, 0.01 |
| 60 to 90 | 3.74, 1.67, 1.84 | 0.54, 1.04, 0.98 | 87.9, 87.5, 87.5 | 29.4, 29.3, 29.1 | 0.01, 0, 0 |
| 90 to 120 | 3.01, 1.74, 1.61 | 0.71, 1.10, 1.09 | 87.4, 87.4, 87.6 | 30.3, 30.3, 30.2 | 0, 0.01, 0 |

Two of the three runs still stall at the start of the rebuild, with no steal reported. Computed from the rates, all three intervals with a stall ended within the first 13 GB, and so within
the checksum table's 15 GB. These runs do not isolate the cause. The first 30 s, at a median of 0.37 GB/s, are what compares with bc31abd's 0.30. No whole rebuild of 7.68 TB has run.

## Earlier commits: 76dc749, cc6e770, dde9d43, 15246b2, bc31abd and 433836b

These results predate the changes of the test beds. Each table has alternating runs on one virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Different tables had different hosts.
The load is uniform. No request failed and no block was wrong. `git show 66f82ed:docs/benchmark.md` has the commands.

### 4 GiB disks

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

### 12 × 7.68 TB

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

#### Why an overload did not end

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

#### The start of a rebuild is no faster

On another host, 20 s of a rebuild followed 10 s of healthy load. Both commits are overloaded. The new one rebuilds about a sixth more slowly and needs more memory,
and the cause has not been isolated. Its merge also falls behind, at 205 to 237 regions/s, which a run this short does not carry to the point at which the rebuild yields.

| Measure | 76dc749 | 433836b |
|---|---|---|
| Thousand writes/s | 117, 135, 142 | 138, 139, 134 |
| Write p99, s | 6.8, 3.0, 2.6 | 2.7, 2.7, 3.8 |
| GB/s | 0.38, 0.29, 0.34 | 0.28, 0.29, 0.26 |
| Memory beside the cache, GiB | 2.7, 3.3, 3.2 | 4.4, 3.9, 4.6 |
| Checksum cache, GiB | 16 to 17 | 0.2 |

### The simulator

Seeds 2,000,001 to 2,007,000 at 15246b2 gave no wrong answer. Seed 2005902 ends with one bad block without a cause, which 5caee9e has fixed.

Those runs kept transient media errors off the checksum table while a member had checksum errors. Without that exclusion, and with more frequent transient errors,
later runs found a wrong answer and several ways to keep bad blocks. [Unreadable blocks](unreadable-blocks.md#more-frequent-transient-errors) has their causes and fixes.

## Fresh seeds

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| 0dce1ab | 20000001 to 20006600 | 6,600 | 0 |
| 25495bc | 20006601 to 20041160 | 34,560 | 9 |
| 38d7d38 | 20041161 to 20091560 | 50,400 | 26 |
| 66f82ed | 20091561 to 20097640 | 6,080 | 0 |
| 1e5a94c | 20097641 to 20198920 | 101,280 | 41 |

None gave a wrong answer. These are the failures at 1e5a94c, whose engine is the final one:

| Violation | Seeds |
|---|---|
| A block is bad while members are lost | 20104682, 20107460, 20111044, 20112399, 20122893, 20124516, 20129057, 20130167, 20135679, 20143265, 20155394, 20155641, 20155729, 20155750, 20156653, 20160235, 20160190, 20164457, 20170178, 20171022, 20182318, 20183180, 20189488 |
| A reply misses the bound of P4 | 20105300, 20111229, 20127073, 20128284, 20129257, 20132813, 20138535, 20141362, 20162439, 20165016, 20166367, 20176940, 20190023 |
| A request fails before its timeout | 20117865 |
| The final check finds rows with wrong parity (P5) | 20132947, 20145360 |
| A block is bad although no member is lost | 20155938, 20156815 |

At 38d7d38, seeds 20049057 and 20088821 kept bad blocks and 20090002 kept wrong rows, each after a takeover had discarded the checksum log. They pass since the loader waits longer,
which does not remove their causes. Seed 20038395 at 25495bc cancels a copy.

## Mutations

At 1e5a94c, `scripts/mutate` detected 211 of 223 mutations. Two did not compile, and A1 and J8 needed other tests; those four are detected now. These eight are not: J7, K2-parity, K5,
K5-discarded-parity, M1-log-half, S1-order, S1-stuck and V8-change. Six of them were also run against every directed simulator test, and none failed. Either a later rule
duplicates each guard, or its test no longer reaches it.
