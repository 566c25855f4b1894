# Bytes written under a saturating load

## Problem

`sustained` wrote 4 to 12% more bytes than version 2.0.0. Two more pairs on 4 GiB disks:

| Commit | Thousand writes/s | Bytes written per tenant byte | Backlog, MiB | Rows with witnesses |
|---|---|---|---|---|
| 2.0.0 | 303 | 4.21 | 555 | 100% |
| 9da8a5e | 241 | 4.19 | 464 | 100% |
| 2.0.0 | 369 | 4.37 | 791 | 99% |
| 25495bc | 237 | 5.40 | 927 | 83% |

The extra bytes go with the rows without witnesses, whose intents hold the parity. The likely reason is that a home writer falls behind, so that a row's previous destage is not flushed (W2).
At 25495bc the backlog reaches its bound after about a second, and writes then stall once for 0.25 to 0.4 s. The rebuild threads use 0.5 cores, against 4.4 in version 2.0.0.

## Tried and not kept

Alternating runs in one controller, in thousand writes/s. Each rule applies only while the set is overloaded and many writes are unsettled.

| Rule | With it | Without it |
|---|---|---|
| Prefer the rebuild threads if the lane's destage thread is 90% busy | 272, 300 | 261, 291, 257 |
| The same from 70% | 280, 368 | The same runs |
| Use only the rebuild threads from 65% | 261, 313, 255 | 290 |

None lowered the backlog. All of them also required much dirty data, which a set with lagging home writers need not have.

## The cause

Choosing [the shortest queue](real-size-rebuild.md) counted only batches, and not the home writers that saturate the destage threads. The unsettled bytes alone now decide.
Two runs each, on 2 GiB disks:

| Rule | Thousand writes/s | Bytes written per tenant byte |
|---|---|---|
| 5169a23, before the shortest queue | 383, 415 | 4.4, 4.0 |
| The shortest queue, rebuild threads last | 287, 327 | 4.9, 4.8 |
| The same, and a merge does not yield (a wrong guess) | 277, 306 | 5.0, 4.8 |
| **Rebuild threads first from 192 MiB of unsettled writes** | 427, 464 | 4.5, 4.1 |
| The same from 96 MiB, which the main load can reach | 431, 439 | 4.2, 4.3 |
| Only rebuild threads from 192 MiB | 458, 404 | 3.9, 4.2 |
