# Turning saved cores into rebuild rate

## Problem

With checksums, k survivors and the new pacer, the uniform headline was that of version 1.0.0. The goal was twice that rate at the same
write p99, and at most 5 bytes written for each tenant byte. [Witnesses](witness-intents.md) and the
[shared group commit](shared-group-commit.md) save work, and the question was how to spend it.

## Method

`ecvol-bench run --scenarios rebuild --runs 1 --healthy 2s --cycles 3s --disk-size 2GiB --skip-read-back`, in three rounds that alternate
with `5d944cb`, on 32-vCPU AMD EPYC machines that ran nothing else. Each table is one sitting. A cell is GB/s at the write p99 in ms, under the
uniform load unless stated. *Unpaced* sets the floor and the cap to 2,000 MiB/s, which no run reached. F, C and D count foreground, commit and destage
threads. The experimental switches are in the commit "Try reads in a lane's records, wider records and shorter yields".

## Before witnesses

The host took up to 0.7 CPUs in the first round.

| Variant | Round 1 | Round 2 | Round 3 | Bytes written |
|---|---|---|---|---|
| `5d944cb` | 0.46 at 16 | 0.69 at 1.54 | 0.69 at 1.54 | 9.0 |
| Defaults (F8 C0 D6) | 0.33 at 17 | 0.57 at 1.97 | 0.66 at 3.80 | 8.8 |
| Unpaced | 0.58 at 6.0 | 0.72 at 2.03 | 0.63 at 7.60 | 8.9 |
| Unpaced, F6 C2 D6 | 0.68 at 12 | 0.86 at 3.21 | 0.84 at 4.00 | 7.2 |
| The same, without shared reads and without windows on destage threads | 0.65 at 9.7 | 0.77 at 3.21 | 0.87 at 3.08 | 7.2 |
| Unpaced, F6 C2 D6, a slice of 0.8 ms and turns of 80 µs | 0.91 at 7.1 | 1.02 at 5.77 | 1.13 at 2.88 | 7.2 |

An unpaced window of 512 KiB took 19 to 26 ms, of which under 1 ms is its own CPU time. A rebuild thread shares its CPU with a disk, and each of its
yields forfeits a time slice of 4 ms, so it probably runs only after about ten idle polls of the disk. The last row shortens that.

An earlier sitting, paced at 1,200 MiB/s on a host that took up to 1.5 CPUs, had 0.72, 0.61 and 0.47 GB/s at 2.5, 7.7 and 117 ms with the default threads;
0.73, 0.71 and 0.66 at 8.9, 14 and 23 ms with F7 C2 D5; and 0.71, 0.74 and 0.61 at 78, 15 and 28 ms with F6 C2 D6. `5d944cb` had 0.64, 0.64 and 0.55 at 4.9, 2.8
and 5.9 ms. The destage threads spent a quarter to three quarters of their time in loop iterations of over 1 ms.

## With witnesses

Every new variant has the short slice and the longer turns. The host took up to 1.3 CPUs in the first round.

| Variant | Round 1 | Round 2 | Round 3 | Bytes written |
|---|---|---|---|---|
| `5d944cb` | 0.45 at 5.4 | 0.69 at 1.47 | 0.85 at 1.54 | 9.2 |
| Default threads and pacer | 0.56 at 8.3 | 0.94 at 2.00 | 1.15 at 1.70 | 6.7 |
| Unpaced | 0.70 at 13 | 0.98 at 2.69 | 1.27 at 2.03 | 6.8 |
| Unpaced; a lane's reads travel with its next record, which goes to their members | 0.82 at 6.7 | 0.99 at 4.13 | 1.26 at 2.00 | 6.7 |
| The same, and records as wide as writes the fewest blocks | 0.62 at 12 | 0.96 at 3.34 | 1.03 at 2.88 | 5.1 |
| Unpaced, F7 C2 D5 | 0.70 at 18 | 1.10 at 4.98 | 1.27 at 2.29 | **4.7** |
| F7 C2 D5; the pacer needs two bad intervals to slow down | 0.79 at 4.2 | 0.78 at 3.08 | 1.18 at 3.34 | **4.7** |
| F9 C0 D5, with that pacer and those reads | 0.56 at 2.6 | 0.89 at 2.16 | 0.83 at 2.36 | 6.9 |

The reads saved 7% of the packets, and neither time nor rate. In the three unpaced rows after the first, a disk also answered a read together with a
fragment that was due up to 64 µs earlier.

## The choice

Default threads, three rounds in each cell. The host was quiet after the first round.

| Variant | Skewed | Uniform | `bursts` |
|---|---|---|---|
| `5d944cb` | 0.86, 1.16, 1.13 at 2.88, 1.15, 1.15 | 0.72, 0.75, 0.85 at 1.67, 1.41, 1.38 | 0.78, 0.79, 0.79 at 5.4, 2.8, 3.5 |
| **Witnesses alone** | 1.33, 1.52, 1.54 at 1.25, 1.18, 1.34 | 1.11, 1.10, 1.29 at 1.70, 1.47, 1.44 | 0.84, 1.13, 1.51 at 5.0, 4.5, 3.0 |
| A slice of 0.8 ms | 1.42, 1.59, 1.74 at 1.47, 1.34, 1.21 | 0.98, 0.83, 1.40 at 1.77, 1.93, 1.31 | 1.38, 1.17, 1.59 at 4.2, 20, 2.5 |
| That, and turns of 80 µs | 1.08, 1.50, 1.55 at 4.85, 1.25, 1.34 | 0.84, 1.12, 1.12 at 6.03, 1.61, 1.47 | 0.99, 1.39, 1.36 at 9.2, 3.7, 4.0 |
| Both; the pacer allows 1.25 times the baseline and needs two bad intervals | 1.31, 1.35, 1.59 at 1.44, 1.57, 1.41 | 0.83, 0.90, 1.05 at 1.87, 1.70, 1.47 | 1.19, 1.19, 1.33 at 5.9, 5.0, 2.4 |

Witnesses alone give 1.35 and 1.48 times the rate, at about the same p99. No other change is better by more than the spread, so none was kept.
Commit threads meet the target of 5 bytes, and stay off because they raise the p99 by half.

## The distance from the goal

One profile of the uniform load during a rebuild at 1.06 GB/s, before witnesses, in cores:

| Threads | CPUs | Send | `sendfile` | Receive | User code | Other kernel | Polling |
|---|---|---|---|---|---|---|---|
| Foreground | 8 | 3.3 | | 1.1 | 2.2 | 0.5 | 0.8 |
| Destage | 6 | 1.5 | | 1.0 | 2.4 | 0.2 | 0.2 |
| Disks | 12 | 2.9 | 1.8 | 1.5 | 1.9 | 0.7 | 1.3 |
| Rebuild | The disks' | 0.3 | | 0.7 | 0.5 | 0.1 | 0.1 |

Every group is about 90% busy, and no function of the project takes more than 0.3 cores. A model program that only moves the same messages reached
2.2 GB/s with a shared commit, shared reads and no parity in intents, and 1.5 to 1.8 GB/s with two cores of simulated bookkeeping. The real programs reach 1.1 to 1.3 GB/s in
that arrangement.

## Wrong guesses

- That the cores which commit threads free on the disks' CPUs become rebuild rate. With witnesses the rate rose by at most an eighth, and the two commit threads are
  themselves 85% busy.
- That a stricter pacer lowers the p99. It lowered only the rate, so most of the rise over the healthy p99 probably comes from the degraded set.
- That wider records are free when reads pay for their messages. A write then waits for the slowest of five or six disks, and not of three.
