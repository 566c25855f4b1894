# What the changes of version 5.0.0 cost

Version 4.0.0 (7ee7441) and a6c3a7b ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The host has other tenants.
a6c3a7b has the [replicated checksum log](replicated-checksum-log.md), [poison](poison.md) and the attachments, which were measured together. It lacks the [mirrors](mirrors.md), which the later series have.

```
ecvol-bench run --runs 1 --healthy 3s --cycles 9s --duration 4s --distributions uniform --scenarios rebuild
```

Every run took 150,000 writes/s, and ended with a read-back without two members. No request failed, and none of the 8.2 million checked blocks of a run was wrong.

| Measure | 4.0.0 | a6c3a7b |
|---|---|---|
| Rebuild, GB/s | 0.58, 0.78, 0.81 | 0.66, 0.62, 0.64 |
| Its slowest cycle, GB/s | 0.51, 0.77, 0.80 | 0.59, 0.55, 0.58 |
| Write p99 in the rebuild, ms | 6.7, 4.1, 3.6 | 6.3, 5.6, 4.5 |
| Write p99 before it, ms | 4.3, 3.0, 2.8 | 3.8, 2.7, 2.6 |
| Their ratio | 1.55, 1.38, 1.28 | 1.66, 2.10, 1.74 |
| Read p99 in the rebuild, ms | 6.0, 3.9, 3.5 | 5.9, 5.2, 4.3 |
| Longest request, ms | 23, 14, 16 | 25, 45, 21 |
| Bytes written per tenant byte | 6.8, 7.1, 7.1 | 7.0, 7.1, 7.2 |

In this series the rebuild looked slower, which [the third](#a-third-series-on-a-quiet-host) does not confirm. Its median is 18% lower. The ranges overlap only through the first run of 4.0.0, which was slow before the rebuild too. The ratios of the write p99 do not overlap,
and the healthy set is no slower, which points to the rebuild itself. The cause has not been traced. The replica rows are rebuilt and count as no bytes, but they are only 1% of the disk.

The final engine (497c971) ran in the same way. Every run ended with a read-back, and had no wrong block and no failed request.

| Measure | 4.0.0 | 497c971 |
|---|---|---|
| Rebuild, GB/s | 0.44, 0.58, 0.92 | 0.47, 0.70, 0.84 |
| Write p99 in the rebuild, ms | 8.0, 4.5, 2.7 | 9.2, 4.7, 2.7 |
| p99.9, ms | 12, 9.7, 4.5 | 82, 15, 5.1 |
| Longest request, ms | 98, 18, 10 | 130, 39, 20 |

The host became quieter with each pair, so these rates show no difference. The tail was longer in all three pairs.

## A third series, on a quiet host

836748d has all three rules. The host withheld 0.15 CPUs in the first run of 4.0.0, and at most 0.04 in the others. Every run read everything back without two members: of its 8.0 to 8.3 million checked blocks none was wrong, and no request failed.

| Measure | 4.0.0 | 836748d |
|---|---|---|
| Rebuild, GB/s | 0.80, 1.10, 0.94 | 1.02, 0.90, 0.93 |
| Write p99 in the rebuild, ms | 3.5, 2.1, 2.3 | 2.4, 3.0, 3.7 |
| Write p99 before it, ms | 2.8, 1.6, 1.4 | 1.7, 1.6, 1.2 |
| p99.9, ms | 7.1, 3.5, 4.5 | 3.4, 6.3, 21 |
| Longest request, ms | 34, 8.5, 16 | 13, 15, 42 |
| Bytes written per tenant byte | 7.1, 7.5, 7.6 | 7.5, 7.5, 7.9 |
| Controller cores in the rebuild | 15.9, 16.0, 15.8 | 16.1, 16.1, 16.0 |

**The rate is unchanged**: the medians are 0.94 and 0.93 GB/s. The controller takes 1% more CPU time. The ranges of the tail overlap, but its median was longer in all three series, so a small regression of the tail is not ruled out. No cause was found.

## The cost of each rule

One timer profile of 836748d has 16,291 samples of the controller, during a rebuild on emulated local drives. Builds ran beside it and the set was overloaded, so only the shares mean anything. Inlined code counts for its caller, so these are the functions that contain a rule's code.

| Rule | Functions | Share of the samples |
|---|---|---|
| Mirrors | The two lookups of mirrored members | 0.02% |
| | All of `Validity`, most of which 4.0.0 has too | 0.3% |
| Poison | `decode_marker_block`, which every read and destaged block passes | 0.01% |
| Replicated log | `ChecksumLog`. Its replicas also add 0.5% to the bytes written (computed). | 0.01% |

The set had no connected mirror and no bad block, so this is the cost of having the rules, and not of using them.

4.0.0 reached 1.02 GB/s with a write p99 of 2.4 ms on [an earlier host](results-of-version-4.0.0.md), so figures from different hosts do not compare.

## The release

4.0.0 and the source of 4565d85 ran alternately on Zen 3, with [these commands](../docs/benchmark.md#the-main-job). The host withheld up to 0.07 CPUs from 4.0.0 and up to 0.02 from 4565d85.
No request failed and no block was wrong. Only the local runs of 4565d85 ended with read-backs, and each checked 23 million blocks. For the new emulator, 4.0.0 got its library and `--emulator-threads 8`.

| Disks and load | Version | GB/s | Write p99, ms | Healthy write p99, ms | Rise of the backlog, MiB |
|---|---|---|---|---|---|
| Former emulator, uniform | 4.0.0 | 0.55, 0.81, 0.95 | 4.0, 3.4, 2.4 | 3.0, 1.5, 1.0 | 4, 5, 4 |
| New emulator, uniform | 4.0.0 | 0.07, 0.22, 0.48 | 1,275, 403, 1.8 | 1.3, 0.9, 1.2 | 557, 447, 97 |
| | 4565d85 | 1.29, 1.13, 1.43 | 1.7, 1.7, 1.4 | 0.93, 0.87, 0.77 | 34, 27, 18 |
| New emulator, skewed | 4.0.0 | 1.12, 1.05, 0.98 | 2.4, 2.8, 3.2 | 1.3, 1.9, 1.1 | 29, 33, 12 |
| | 4565d85 | 1.51, 1.47, 1.45 | 3.5, 1.9, 1.7 | 1.0, 1.3, 0.9 | 3, 2, 3 |
| New emulator, no load | 4.0.0 | 2.33, 2.46, 2.26 | | | |
| | 4565d85 | 2.06, 2.16, 2.09 | | | |
| Stand-in, uniform | 4.0.0 | 0.87, 1.05, 0.94 | 2.8, 2.7, 2.4 | 1.5, 1.5, 1.1 | 2, 1, 4 |
| | 4565d85 | 1.04, 0.90, 1.02 | 2.1, 2.3, 2.0 | 1.3, 1.3, 1.3 | 2, 7, 0 |

**The rebuild without load became 10% slower** on local drives. It has ten threads for windows in place of twelve, and so fewer windows in flight, but that cause was not tested.
The CPU time of a request rose from 51 to 64 µs, as it did in earlier runs when two more foreground threads polled. The stand-in's rate is unchanged within the spread.

## After the spaced reads and the destage without copies

84a2f42 and 7a4f94d ran alternately on Zen 3, on the same emulator. Every run ended with two read-backs, and checked 16 million blocks without a wrong one or a failed request.
The host was not quiet, and it disturbed 84a2f42 more, so the ratio overstates the gain: the quietest run of each gives 1.6 × for the uniform load and 1.3 × for the skewed one.

```
ecvol-bench run --local-drives --runs 1 --healthy 3s --cycles 7s --duration 3s --scenarios rebuild
```

| | 84a2f42 | 7a4f94d |
|---|---|---|
| CPUs that the host withheld | 1.06, 0.61, 0.29 | 0.82, 0.12, 0.25 |
| Uniform: GB/s | 0.92, 0.75, 0.85 | 1.10, 1.32, 1.38 |
| Write p99, ms; when healthy | 2.5, 3.0, 2.2; 3.9, 1.8, 1.2 | 2.6, 1.8, 1.8; 0.93, 0.98, 0.79 |
| Skewed: GB/s | 0.39, 0.92, 1.11 | 1.13, 1.45, 1.40 |
| Write p99, ms; when healthy | 176, 17, 2.6; 27, 5.4, 1.2 | 3.2, 2.8, 3.5; 0.98, 1.08, 0.90 |
| Longest request, ms: uniform; skewed | 12, 14, 15; 309, 57, 46 | 12, 9.8, 5.5; 26, 63, 30 |

On a quieter Zen 3 host, 4565d85, whose data path is that of 84a2f42, had reached 1.29 and 1.47 GB/s. So hosts of one processor type differ by as much as this gain.
The skewed load still has stalls of 25 to 60 ms, whose cause is unknown.

39eb64c then ran three times on Emerald Rapids, with the same options and no run of earlier code between. The host withheld 1.1 CPUs on average. None of 48 million checked blocks was wrong, and no request failed.

| | GB/s | Write p99, ms | When healthy |
|---|---|---|---|
| Uniform | 1.34, 2.17, 2.14 | 6.0, 1.02, 1.02 | 0.82, 6.4, 13 |
| Skewed | 1.33, 1.97, 2.41 | 310, 3.5, 1.11 | 277, 1.1, 0.59 |

## The final code

cc96746 ran on Emerald Rapids, with nothing else on the virtual machine. Every run ended with a read-back without two members. No request failed, and no block was wrong.

```
ecvol-bench run [--local-drives] --healthy 3s --cycles 7s --duration 3s --scenarios rebuild
```

The first series on local drives was not quiet, so it was repeated. A third one asked whether a lower latency goal costs rate.

| Local drives | Withheld CPUs | Uniform: GB/s | Write p99, ms | Skewed: GB/s | Write p99, ms |
|---|---|---|---|---|---|
| First series | 0.25 | 1.15, 2.49, 2.52 | 3.28, 0.82, 0.82 | 2.56, 2.47, 2.42 | 1.57, 1.31, 1.18 |
| Second series | 0.01 | 2.23, 2.31, 2.53 | 0.85, 0.87, 0.84 | 2.91, 2.69, 2.46 | 0.72, 0.84, 1.18 |
| `pacer.latency_goal=700us` | 0.005 | 2.26, 2.47, 2.46 | 0.74, 0.69, 0.71 | 2.61, 2.44, 2.65 | 0.85, 0.87, 0.74 |

The second series meets the target with both distributions, but four of the six skewed runs with default settings miss 1 ms, and their healthy p99 of 0.44 to 0.50 ms suggests that the host did not cause that.
The lower goal cost no rate here. The default stayed, because slower processors yield to the goal for half of the time already, and were not measured with a lower one.

On the stand-in, 4.0.0 and cc96746 alternated. Only the last pair was quiet.

| Stand-in | Withheld CPUs | Uniform: GB/s | Write p99, ms | Skewed: GB/s | Write p99, ms |
|---|---|---|---|---|---|
| 4.0.0 | 0.44, 1.41, 0.00 | 1.15, 0.81, 1.08 | 4.7, 6.6, 1.51 | 1.02, 0.93, 1.13 | 13.4, 11.5, 2.88 |
| cc96746 | 1.02, 0.05, 0.00 | 0.58, 1.08, 1.27 | 29.9, 1.44, 1.28 | 1.04, 1.18, 1.47 | 2.82, 2.56, 1.41 |

That pair gives 1.18 and 1.30 times the rate, at 0.85 and 0.49 times the p99. **The stand-in's target of 1.4 times at 0.6 is missed.** Its packets fell by only 15%, from 1.1 million a second, and no change cut the system calls of a disk connection.

## Further scenarios

The final code ran three times on Zen 3, whose host withheld 4.4, 0.75 and 0.39 CPUs, so **no run was quiet.** No request failed, and no block was wrong. A figure in bold misses its target in every run.

```
ecvol-bench run --runs 1 --local-drives --healthy 3s --cycles 5s --duration 3s --distributions uniform --scenarios NAME,...
```

| Scenario | Runs |
|---|---|
| `idle_rebuild`, GB/s | **1.09, 1.96, 1.88**, with over 90% of the emulator's completions late |
| `sustained`, writes/s | **55,000, 291,000, 266,000** |
| `queue_depth_one`, p50, µs | 88, 66, 88 |
| `hot_volume`, writes/s | 176,000, 185,000, 202,000 |
| `sequential_write`, GB/s | **3.28, 3.86, 3.77** |
| `sequential_read`, GB/s | **6.8, 6.7, 7.3** |
| `bursts`: GB/s; write p99, ms | **0.62, 0.68, 1.14; 78, 17, 42** |
| `boot_storm`: write p99, ms; read p99, s | 772, 9.2, 5.9; 1.8, 0.9, 0.8 |
| `saturated`, of the idle rate | 0.25, 0.28, 0.29 |
| `cpu_gaps`, write p99, ms | **23, 10, 8.0** |

The others were last measured on [4.0.0](results-of-version-4.0.0.md) or [2.0.0](results-of-version-2.0.0.md).
A write at queue depth 1 on the stand-in became about 5 µs slower between 0660d5c8 and 3a6e8753, and the cause is not traced.
