# The main job on local drives

## Problem

On emulated NVMe drives, the rebuild under the main load reached 0.74 to 0.91 GB/s. With 2 GiB drives and one cycle, its write p99 was 12 to 17 ms. A request took 52 µs of
CPU time, and 6.4 to 6.5 bytes were written for each tenant byte.

All figures are from `ecvol-bench run --local-drives --disk-size 2GiB` with phases of about 1 s. Most variants were switched within one running controller.
Fifteen runs without any change gave 1.20 to 1.64 GB/s and a write p99 of 1.25 to 2.06 ms, so smaller differences of those two do not show.

## Changes

| Cause | Change | Its own effect |
|---|---|---|
| Six emulator threads posted to one ring and contended for its locks, and journal writes waited behind the copies of a destage batch | One emulator thread for each event loop's small commands, and short submissions first. This changes the test bed, not the product. | Lateness of a journal write at p99: 306 to 36 µs. Rebuild: 0.91 to 1.47 GB/s. Records became smaller: 6.5 to 7.05 bytes written. One run each. |
| At the loss of a drive, all event loops unmapped 4.25 MiB for each connection, and waited for the address space lock | Another thread unmaps in parts, and a connection has 1.25 MiB | Longest request at the loss: 28 to 44 ms before, and 1 to 13 ms after |
| A record of two or three blocks was mirrored, with a header block for each copy | On local drives the width minimizes blocks and commands, up to 4, with slices in the headers | 7.0 to 5.6 bytes written. The write p50 rose by 0.03 to 0.08 ms. |
| Destage and rebuild threads polled | They sleep if all disks are local | 51.4 to 48.1 µs for each request, and 2.25 to 2.02 core-seconds for each GB of an idle rebuild |
| The GFNI kernel waited for cold inputs | A prefetch | 2.46 to 2.02 core-seconds for each GB |

## Tried and not kept

| Option | Result |
|---|---|
| A lane waits 250 µs between records | 4.97 bytes written, but the p50 rose by 0.09 ms and the p99 from 1.2 to 3.3 ms in one run. It would also cap a closed loop of low depth. |
| The same with a width of at most 2 | 5.45 bytes |
| Single blocks go to the drive without the driver's copy (an unsafe prototype) | No change of rate or latency beyond the spread. The copies take a quarter of the destage's time, but its threads still polled then. |
| Home write rounds of 12 blocks in place of 32 | No change beyond the spread |
| 8 foreground threads of 20 in place of 6 | A p99 of 1.02 to 1.38 ms, but 1.04 to 1.28 GB/s, 58 µs and 6.2 bytes |

A fused kernel and fewer allocations were not built. Parity and allocation each take about 0.3 of the controller's 13 cores.

## What remains

The rebuild reaches 1.3 to 1.6 GB/s at a write p99 of 1.3 to 2.3 ms, and 1.8 GB/s at 1.3 ms in the best run. The target of 2.2 GB/s at 1 ms is missed.
With its floor at 2,400 MiB/s it reached only 1.6 GB/s, and without a load it reaches 2.4 to 2.9. The likely bound is the host's memory bandwidth: the emulator reads and writes each of
ten source bytes, and the controller reads it again. Real drives would save one of those three transfers. The rebuild threads use 3 to 4 of their 9 CPUs.
The six foreground threads poll for only about a seventh of their time, and no function of the project takes more than 4% of it.
