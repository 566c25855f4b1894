# Results of 6.0.0

[The whole rebuild](where-the-time-goes.md#version-600) has its own table. No run below had a wrong block or a failed request, and each series read its data back.

## Against 5.0.0

cd0e5467 and a9a76eb1 ran alternately on a Zen 3 machine with 32 vCPUs, each run with another seed:

```
ecvol-bench run [--local-drives] --runs 1 --healthy 3s --cycles 7s --duration 3s --scenarios rebuild
```

The host withheld 1.4 to 2.2 CPUs in the first run of 5.0.0, and at most 0.07 in all others.

| | 5.0.0: GB/s | Write p99, ms | p99.9, ms | 6.0.0: GB/s | Write p99, ms | p99.9, ms |
|---|---|---|---|---|---|---|
| Local, uniform | 0.54, 1.19, 1.12 | 18, 2.1, 1.8 | 56, 3.7, 3.9 | 1.18, 1.23, 1.35 | 1.64, 1.21, 1.02 | 2.3, 3.2, 1.6 |
| Local, skewed | 0.30, 1.34, 1.44 | 7.9, 2.6, 1.8 | 17, 10, 3.3 | 1.29, 1.42, 1.54 | 1.18, 1.11, 0.87 | 2.3, 2.1, 1.5 |
| Stand-in, uniform | 0.65, 0.78, 0.81 | 4.3, 2.8, 2.2 | 7.2, 4.2, 3.5 | 0.73, 0.78, 0.96 | 3.2, 2.0, 2.0 | 4.9, 3.2, 5.0 |
| Stand-in, skewed | 0.60, 0.83, 1.28 | 9.4, 2.4, 2.2 | 40, 6.7, 5.4 | 0.90, 0.96, 1.04 | 2.6, 1.9, 1.6 | 4.3, 4.1, 3.1 |

**The latency on local drives fell by about 40%, and no rate rose beyond the spread.** The targets of 2.2 GB/s on Zen 3, and of 1.4 times the rate on the stand-in, are missed.
The [foreground](foreground-cpu.md), the [destage](destage-cpu.md) and the [transport](transport.md) record what stands in the way.

## Ten seeds

b06ee7e4 ran with local drives of 2 GiB and `--scenarios rebuild,dominant_volume --distributions skewed --runs 10 --healthy 1s --cycles 3s --duration 3s`, on Zen 4 with 0.02 withheld CPUs.

| Seeds from 1313805588 | Skewed | One volume has 40% |
|---|---|---|
| p99.9, ms | **7.7**, 2.0, 1.8, 1.8, 1.9, 1.8, 1.9, 1.8, 1.8, 1.7 | 2.8, 2.4, 1.8, 2.1, 2.2, 1.9, 3.5, 2.0, 3.0, 2.0 |
| Write p99, ms | 0.67 to 1.11, with a median of 0.79 | 0.87 to 2.2, with a median of 1.5 |
| GB/s | 2.52 to 2.76, with a median of 2.63 | 2.49 to 2.80 |

The one miss was the controller's first rebuild. It is not traced; first rebuilds were [slower elsewhere too](fragment-placement.md), probably for their page faults.
A similar series on a Zen 5 host that withheld a whole CPU on average missed 5 ms in 3 of 20 runs, with 66, 6.4 and 44 ms. Two of those were the first runs of their scenario.

## Further scenarios

The same Zen 4 host ran three of each, with 0.03 withheld CPUs.

| | GB/s | Result |
|---|---|---|
| `saturated` | 1.01, 0.95, 0.99 | 0.34, 0.31 and 0.34 of the idle rate, beside 298,000 to 318,000 writes/s |
| `cpu_gaps` | 1.80, 1.72, 1.41 | A write p99 of 4.6, 4.7 and 4.9 ms |
| `boot_storm` | 1.30, 1.40, 1.41 | A write p99 of 2.0, 2.8 and 2.9 ms |

Just after a snapshot of every volume, the write p99 [still misses](snapshots.md#where-the-time-of-a-first-write-goes) its target of twice the usual one.
