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

None lowered the backlog, so the choice of the thread is not the whole cause. The regression remains.
