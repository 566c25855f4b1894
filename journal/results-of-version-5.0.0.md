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
