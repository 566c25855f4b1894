# What the fixes of version 4.0.0 cost

Version 3.0.0 (d8a6cdf) and b6e5fa2 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The host has other tenants.
The fixes were measured together. No request failed, and no read returned a wrong block.

## The main job

```
ecvol-bench run --runs 1 --healthy 3s --cycles 9s --duration 4s --distributions uniform --scenarios rebuild
```

Every run took 150,000 writes/s, and ended with a read-back without two members.

| Measure | 3.0.0 | b6e5fa2 |
|---|---|---|
| Rebuild, GB/s | 0.69, 0.82, 0.65 | 0.82, 0.90, 0.50 |
| Write p99 in the rebuild, ms | 5.6, 3.3, 4.0 | 3.1, 3.2, 9.2 |
| Write p50 in the rebuild, ms | 1.05, 0.90, 0.95 | 1.21, 1.08, 2.56 |
| Write p99 before it, ms | 94, 1.3, 1.5 | 1.6, 1.7, 6.4 |
| Write p50 before it, ms | 2.36, 0.48, 0.44 | 0.66, 0.59, 1.11 |
| Bytes written per tenant byte | 5.5, 6.6, 6.6 | 7.3, 7.5, 6.7 |

The first run of 3.0.0 and the last of b6e5fa2 were slow before the rebuild too, which points to the host. The rebuild rates overlap. In the other runs, a write takes about 0.15 ms longer,
and 12% more bytes are written. The journal's spare fragment is the likely cause of both; it was not measured by itself.

A second comparison, with the later fixes up to 00650a7, gave the same picture:

| Measure | 3.0.0 | 00650a7 |
|---|---|---|
| Rebuild, GB/s | 0.87, 0.77, 0.71 | 0.77, 0.57, 0.92 |
| Write p99 in the rebuild, ms | 2.4, 3.3, 2.8 | 4.2, 3.7, 2.4 |
| Write p50 in the rebuild, ms | 0.71, 0.92, 0.97 | 1.31, 1.21, 0.97 |
| Write p99 before it, ms | 1.5, 1.4, 1.5 | 1.9, 1.8, 1.5 |
| Write p50 before it, ms | 0.48, 0.49, 0.50 | 0.71, 0.61, 0.59 |
| Bytes written per tenant byte | 6.6, 6.6, 6.5 | 7.2, 7.4, 7.5 |

A third comparison, with 7a23405, met a busy host, which withheld 4 to 7 cores on average. Neither version carried the load in the first two pairs.
Under that overload it had the slower rebuild and the higher p99 in every pair. No block was wrong, and no request failed.

| Measure | 3.0.0 | 7a23405 |
|---|---|---|
| Thousand writes/s | 137, 114, 150 | 101, 126, 150 |
| Rebuild, GB/s | 0.23, 0.13, 0.24 | 0.07, 0.07, 0.12 |
| Write p99 in the rebuild, s | 6.7, 9.7, 1.4 | 18.8, 15.8, 3.4 |

A fourth, with ce2d996, had a quiet host again. Every run took the whole load, with no wrong block and no failed request.

| Measure | 3.0.0 | ce2d996 |
|---|---|---|
| Rebuild, GB/s | 0.69, 0.86, 0.83 | 0.75, 0.89, 0.92 |
| Write p99 in the rebuild, ms | 4.5, 3.3, 3.3 | 5.0, 3.3, 2.3 |
| Write p99 before it, ms | 4.0, 1.1, 1.5 | 2.4, 2.1, 2.0 |
| Bytes written per tenant byte | 6.2, 6.7, 6.5 | 7.3, 7.3, 7.3 |

The same command compared d66fa2e with 3.0.0. Every run took the whole load, and no block of 49 million was wrong. In the first pair, the virtual CPUs waited 27 and 30 s for the host's, and at most 6 s in the others.

| Uniform load | 3.0.0 | d66fa2e |
|---|---|---|
| Rebuild, GB/s | 0.73, 0.86, 1.00 | 0.54, 0.90, 0.93 |
| Write p99 in the rebuild, ms | 11.5, 3.0, 2.2 | 28.8, 2.8, 2.8 |
| Write p99 before it, ms | 2.8, 1.2, 1.2 | 1.9, 1.3, 1.4 |
| Bytes written per tenant byte | 6.4, 6.6, 6.6 | 7.3, 7.6, 7.6 |

With 0106be8, every run again took the whole load, and no block of 49 million was wrong. The virtual CPUs waited 8 to 17 s for the host's in the runs of 3.0.0, and 14 to 25 s in the others.

| Uniform load | 3.0.0 | 0106be8 |
|---|---|---|
| Rebuild, GB/s | 0.74, 0.75, 0.69 | 0.64, 0.69, 0.73 |
| Write p99 in the rebuild, ms | 5.2, 3.8, 4.9 | 6.0, 6.3, 5.2 |
| Write p99 before it, ms | 2.0, 2.9, 2.9 | 7.0, 5.5, 3.3 |
| Bytes written per tenant byte | 6.4, 6.2, 6.3 | 6.8, 6.9, 7.1 |

f50a3d3 is the last commit that was measured. After it, only the read of a copy's target was removed from the source, and the main job has no copy. It was compared twice, because the host was busy
the first time: the virtual CPUs waited 67 to 111 s in each run. The second time they waited 30 s in the first run of 3.0.0, and at most 2.7 s in the others.
Every run took the whole load, no request failed, and no block of 99 million was wrong.

| Uniform load | 3.0.0, busy host | f50a3d3, busy host | 3.0.0 | f50a3d3 |
|---|---|---|---|---|
| Rebuild, GB/s | 0.39, 0.66, 0.42 | 0.75, 0.37, 0.96 | 0.71, 0.90, 1.09 | 0.85, 1.03, 1.02 |
| Write p99 in the rebuild, ms | 1,242, 17.3, 38.8 | 5.2, 26.7, 3.7 | 11.8, 3.1, 2.5 | 3.0, 2.2, 2.4 |
| Write p99 before it, ms | 1.5, 18.4, 1.2 | 10.5, 19.9, 54.5 | 14.2, 1.08, 0.95 | 1.47, 1.25, 1.28 |
| Read p99 in the rebuild, ms | 721, 14.4, 32.5 | 4.6, 23.6, 3.5 | 10.2, 2.4, 1.8 | 3.0, 2.2, 2.4 |
| Longest request, ms | 1,539, 98, 190 | 33, 93, 27 | 52, 13, 13 | 13, 15, 13 |
| Bytes written per tenant byte | 6.6, 5.8, 6.6 | 7.0, 6.3, 6.5 | 5.9, 6.6, 6.8 | 7.4, 7.6, 7.5 |

So the fixes cost 13% more written bytes, and on a quiet host about 0.3 ms of the healthy write p99. The runs show no change of the rebuild's rate or of its write p99.

## Other scenarios

3.0.0 and 49afd33 ran [the manual's commands](../docs/benchmark.md#the-main-job) alternately, three times each, without the final read-back. The virtual CPUs waited at most 5.4 s for the host's in a run of about 90 s.
No request failed, and no read returned a wrong block.

| Measure | 3.0.0 | 49afd33 |
|---|---|---|
| Rebuild without load, GB/s | 2.45, 2.44, 2.57 | 2.36, 2.53, 2.59 |
| Longest request in a disk's outage, ms | 75.1, 15.0, 11.6 | 13.4, 10.2, 10.4 |
| Sustained thousand writes/s | 293, 297, 321 | 295, 306, 286 |
| Their bytes written per tenant byte | 4.19, 4.18, 4.32 | 4.35, 4.61, 5.01 |
| Sequential write, GB/s | 3.08, 3.10, 3.19 | 2.97, 2.90, 2.97 |
| Rebuild under a light load, GB/s | 2.42, 2.37, 2.46 | 2.33, 2.41, 2.53 |
| Its write p99, ms | 1.64, 1.34, 1.67 | 1.51, 2.23, 1.47 |
| Rebuild on local drives, GB/s | 0.63, 0.85, 1.09 | 0.88, 0.69, 0.72 |
| Its write p99, ms | 3.15, 2.62, 1.84 | 4.19, 2.29, 3.08 |
| Write p99 before it, ms | 1.15, 0.93, 0.74 | 1.64, 1.18, 0.89 |
| Their ratio | 2.74, 2.81, 2.49 | 2.56, 1.94, 3.48 |
| Its read p99, ms | 3.28, 2.62, 1.84 | 3.87, 2.29, 2.62 |
| Its longest request, ms | 13.6, 12.5, 5.5 | 35.8, 7.4, 12.6 |
| Its bytes written per tenant byte | 5.28, 5.51, 5.67 | 5.54, 5.95, 6.18 |
| Its CPU time per request, µs | 48.4, 47.3, 46.7 | 49.1, 48.2, 46.7 |
| Boot storm, healthy write p99, ms | 6.8, 4.2, 3.5 | 7.1, 7.9, 4.1 |
| Boot storm, write p99 in the rebuild, ms | 8.0, 5.2, 49.3 | 8.9, 32.0, 14.4 |
| Its rebuild, GB/s | 0.34, 0.36, 0.36 | 0.39, 0.35, 0.38 |

Only two rows' ranges do not overlap: sequential writes are 4% slower, and sustained writes put 10% more bytes on the disks.

## Availability

It was not measured as a fraction of time. The release refuses some I/O that 3.0.0 served by giving data up, by answering without a check, or by admitting a second writer:

| Situation | What is refused | Until |
|---|---|---|
| More than p unreadable blocks in a row | Writes to that row, once its share of the journal is full | The blocks return, or `bad-block discard` |
| A lost row of the checksum log, or a lost state log | The start of the set | The disks return, or `recover` |
| No checksums, and p lost members | Reads of the unchecked blocks | A member returns, or `bad-block discard` |
| A writer or a guest that may be idle | Writes of other labels | It ends properly, or `volume evict` |
| An outage | Clients that the set would have to record | The outage ends |

The README's known issues list the refusals that are not necessary.

## The real size

```
ecvol-bench real-size --distributions uniform --interval 15s --skip-read-back --store-size 1536MiB --phases healthy:30s,rebuilding:90s
```

| The first 90 s of a rebuild | 3.0.0 | b6e5fa2 |
|---|---|---|
| Thousand writes/s, worst minute | 112, 150, 150 | 150, 150, 150 |
| Write p99, worst minute, ms | 16,911, 520, 7.7 | 5.4, 4.0, 3.8 |
| Write p99, worst 15 s, ms | 16,911, 587, 63 | 6.2, 4.3, 4.5 |
| Longest request, ms | 17,645, 1,211, 1,389 | 391, 166, 78 |
| GB/s | 0.23, 0.44, 0.59 | 0.30, 0.46, 0.41 |
| GB/s, first 15 s | 0.21, 0.22, 0.23 | 0.09, 0.22, 0.17 |
| GB/s, last 15 s | 0.29, 0.70, 0.99 | 0.79, 0.66, 0.78 |
| Memory beside the cache, GiB | 3.9, 5.5, 4.1 | 2.9, 3.0, 3.9 |
| Bytes written per tenant byte | 4.9, 5.9, 6.3 | 6.9, 7.1, 7.2 |
| Write p99 of the healthy set, worst 15 s, ms | 3.7, 1.2, 1.8 | 4.6, 1.8, 1.5 |

The hypervisor withheld up to 5.5 cores in the first run of 3.0.0, up to 0.6 in the first of b6e5fa2, and at most 0.08 in the others.
The stall at the start of a rebuild is gone, and with it most of the backlog's memory. The rebuild is slower while it yields.

## The tables that the manual had

These two tables were [last measured](results-of-version-4.0.0.md) at commit `49afd33`, as medians of three runs under the uniform load.
At the real size, the healthy and the rebuilding state are from `b6e5fa2`, and the other states [from `66f82ed`](results-of-version-3.0.0.md).

```
OPTIONS="--runs 1 --healthy 3s --cycles 9s --duration 4s --distributions uniform --skip-read-back"
ecvol-bench run $OPTIONS --scenarios idle_rebuild,sequential_write,sustained,disk_outage,light_load
ecvol-bench run $OPTIONS --disk-size 1GiB --scenarios boot_storm
ecvol-bench real-size --distributions uniform --interval 30s --skip-read-back --store-size 1536MiB \
    --phases healthy:15s,scrubbing:15s,degraded:20s,catching_up
ecvol-bench real-size --distributions uniform --interval 15s --skip-read-back --store-size 1536MiB \
    --phases healthy:30s,rebuilding:90s
```

| State of 12 × 7.68 TB | Writes/s of 150,000, worst minute | Write p99, worst minute, ms (≤ 2) | Rebuild, GB/s (≥ 2.2) | Memory beside the cache, GiB (≤ 4) |
|---|---|---|---|---|
| Healthy, the worse 15 of 30 s | 149,700 | 1.8 | | 2.3 |
| Scrubbing, 15 s | 150,000 | **2.2** | | 2.4 |
| One member absent, 20 s | 149,900 | 1.7 | | 2.6 |
| Catching up, complete after 15 s | 150,000 | **3.2** | | 3.3 |
| Rebuilding, the first 90 s | 150,000 | **4.0** | **0.41** | 3.0 |

| Other measure | Scenario | Target | Result |
|---|---|---|---|
| Rebuild without load, GB/s | `idle_rebuild` | ≥ 3.2 | **2.53** |
| Rebuild under a light load, GB/s | `light_load` | ≥ 1.5 | 2.41 |
| Its write p99, ms | `light_load` | | 1.5 |
| Longest request with a paused or cut-off disk, ms | `disk_outage` | ≤ 20 | 10.4 |
| Sustained writes/s | `sustained` | ≥ 450,000 | **295,000** |
| Their bytes written per tenant byte | `sustained` | ≤ 7 | 4.6 |
| Sequential write, GB/s | `sequential_write` | ≥ 4 | **2.97** |
| Write p99 in a boot storm, ms: healthy; rebuilding | `boot_storm` | ≤ 10 | 7.1; **14** |
| Its rebuild, GB/s | `boot_storm` | | 0.38 |
