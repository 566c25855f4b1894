# Comparison with Ceph

`scripts/compare-ceph SYSTEM --volume-gib 6` ran alternately for Ceph 16.2.15 and for the final code of 5.0.0, on a virtual machine with 32 Zen 3 vCPUs, with fio 3.33. The script has both systems' settings.

| Every run | ecvol | Ceph |
|---|---|---|
| CPUs that the host withheld | 0.11, 0.01, 0.01 | 1.48, 0.67, 0.07 |
| Queue depth 1: p50, ms | 0.24, 0.19, 0.20 | 4.58, 3.86, 4.06 |
| Peak writes/s | 94,509, 112,847, 98,109 | 1,657, 1,775, 2,258 |
| 1,200 writes/s: p99, ms | 1.93, 1.49, 1.46 | 202, 25.9, 20.0 |
| Rebuild under that load: MB/s | 1,230, 1,009, 695 | 11, 24, 19 |
| Its p99, ms | 3.4, 3.6, 1.7 | 259, 838, 581 |
| Rebuild without limits: MB/s | 1,434, 1,449, 1,485 | 138, 161, 283 |
| Its p99, ms | 4.3, 6.2, 4.3 | 2,353, 3,136, 2,658 |
| Its writes/s, of the 1,200 offered | 1,200, 1,199, 1,202 | 249, 198, 378 |

## Limits

- The host withheld more from Ceph, which keeps more CPUs busy. Its third run was quiet, and is its best: ecvol then has 43 times the peak, and 5 times the rate of the rebuild without limits.
- Debian's Ceph is an old release. Its thread counts and timeouts were not tuned.
- ecvol ran as `ecvol cluster up` starts it, over TCP and without pinned threads, so these figures are below those of [the benchmark](../docs/benchmark.md). The offered rate is under 1% of that benchmark's.
- A member holds 0.64 GB, so ecvol's rebuild lasts under a second, and its p99 rests on about ten requests. Ceph's is measured for at most 20 s.
- The progress is the allocated size of the replacement's file, which includes journals. The time before it grows is left out, and with it Ceph's peering.
- fio measures from the submission, so where it fell behind the offered rate, the percentiles understate the delay. The data was not read back.
- [The comparison with Vitastor](comparison-with-vitastor.md) was not repeated. Debian has no package of it.
