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
