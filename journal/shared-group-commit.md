# One group commit for many lanes

## Problem

Under the main load each of eight lanes committed about six writes at a time, as three mirrors with a header block each. That is 3.5
journal blocks for each tenant block, and the disks took 9.0 bytes for each tenant byte.

## Design

| Part | Choice | Rejected without building |
|---|---|---|
| Order | Each lane keeps its sequence. A group holds records of several lanes, and a segment is free when every lane's tail has passed it. | One sequence for all lanes: one stuck row would pin everything |
| Threads | Two commit threads, each with half of the members, in place of two foreground threads | |
| Headers | The b mod w blocks that do not divide evenly are coded into the header blocks | Headers of 512 bytes, which drives with 4 KiB sectors cannot write |
| When to share | While two thirds of a lane's requests arrive with a record in flight | A rate threshold, because queue depth 1 has half the rate of a loaded lane |
| Reads | A single-block read waits for the next group on the thread that has its member, at most one for each shared write | All reads: a read-only load would be limited to two threads |

## Each change by itself

`ecvol-bench run --scenarios rebuild --distributions uniform --runs 1 --healthy 3s --cycles 3s --disk-size 2GiB --skip-read-back`
(`--cycles 2s` in the second sitting), with the variants in turn on an otherwise idle machine with 32 AMD EPYC vCPUs. Intents still
carried their parity, which is about 2.6 of the bytes. Bytes, packets and the median are of the healthy phase. In these runs a commit
thread wrote at a fixed interval.

| Variant | Bytes written per tenant byte | Packets/s, thousands | Write p50, ms | Rebuild, GB/s | Write p99 in the rebuild, ms |
|---|---|---|---|---|---|
| First sitting: no sharing | 8.89, 8.98, 8.81 | 982, 1,000, 964 | 0.57, 0.52, 0.61 | 0.50, 0.56, 0.31 | 4.7, 3.7, 5.6 |
| Everything, each 150 µs | 7.21, 7.18, 7.19 | 873, 839, 855 | 0.80, 0.97, 0.89 | 0.81, 0.60, 0.62 | 5.0, 10.5, 15.5 |
| Without the slices in the headers | 7.42, 7.48, 7.47 | 850, 858, 856 | 0.82, 0.85, 0.87 | 0.71, 0.55, 0.53 | 4.9, 11.5, 14.4 |
| Without the reads | 7.27, 7.27, 7.29 | 920, 935, 937 | 0.69, 0.61, 0.59 | 0.61, 0.57, 0.68 | 8.7, 6.6, 3.3 |
| Second sitting: no sharing | 9.00, 8.97, 9.11 | 1,000, 997, 1,030 | 0.49, 0.51, 0.44 | 0.48, 0.61, 0.67 | 5.8, 2.3, 1.8 |
| Everything, each 250 µs | 7.15, 7.16, 7.17 | 826, 843, 843 | 0.87, 0.66, 0.67 | 0.67, 0.74, 0.70 | 8.0, 2.3, 5.9 |
| Without the reads, each 250 µs | 7.17, 7.15, 7.16 | 878, 886, 892 | 0.74, 0.57, 0.71 | 0.32, 0.62, 0.76 | 28.8, 7.0, 3.9 |
| Without the reads, each 400 µs | 7.09, 7.07, 7.09 | 858, 858, 860 | 0.77, 0.71, 0.75 | 0.66, 0.53, 0.61 | 5.9, 4.6, 12.8 |

- Sharing saves 1.4 bytes, and the slices 0.3 more. Sharing saves 6 to 12% of the packets, and the reads 5 to 8% more.
- **It costs latency:** about 0.2 ms in the median, and the p99 is higher in most pairs. The rebuild's gain is within the noise.
- Queue depth 1 had a p50 of 86, 86, 88 µs without commit threads, and 90, 94, 88 µs with them.
- The saturated set took 265, 267, 270 thousand writes/s without commit threads, and 232, 260, 248 with them and without shared reads.
- Cores of work could not be compared, because the threads poll: every variant shows 25.1 to 25.5.

## The final code

The same command, on a host that took up to a CPU away in the first two rounds. Slices are on in every row.

| Foreground, commit and destage threads | Bytes written per tenant byte | Packets/s, thousands | Write p50, ms | Rebuild, GB/s | Write p99 in the rebuild, ms |
|---|---|---|---|---|---|
| 8, 0, 6 | 8.61, 8.38, 8.87 | 941, 914, 988 | 0.71, 0.75, 0.54 | 0.49, 0.30, 0.56 | 7.1, 44, 3.8 |
| **6, 2, 6** | 7.15, 7.19, 7.16 | 772, 798, 833 | 1.61, 0.97, 0.71 | 0.36, 0.30, 0.71 | 15, 37, 3.7 |
| 7, 2, 5 | 6.93, 7.18, 7.14 | 768, 801, 824 | 1.00, 0.85, 0.75 | 0.28, 0.36, 0.35 | 22, 6.3, 3.5 |

Queue depth 1 had a p50 of 102, 102, 94 µs without commit threads and 98, 102, 92 µs with them. One hot volume took 128, 131, 139
thousand writes/s without them, and 131, 119, 166 with them. The default is no commit threads: the tenants' latency is the product's
purpose, it was higher with them in most pairs, and the rebuild gained nothing measurable. It is [the same with witnesses](spending-saved-cores.md).

## Wrong guesses

- That a shorter interval gives a lower latency. At 150 µs the median was worse than at 250 µs, probably because the commit threads
  were saturated by their messages. A commit thread now follows the lanes' rule: it writes at once if no group is in flight, and
  otherwise after `group_commit_delay`.
