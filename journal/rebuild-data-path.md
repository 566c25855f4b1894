# The rebuild's data path on local drives

## Problem

On emulated local drives the rebuild under the main load reached 0.7 to 1.1 GB/s, where the replacement's timeline allows 3.07. Prototypes had shown two causes.
The emulator gave each large command to one thread, so its busiest thread delayed every window. And the controller added ten cold sources to a sum one after another, from buffers in small pages.

## The test bed

These changes are no gain of the product.

| Change | Reason | Effect |
|---|---|---|
| One queue for all large commands, and copies of four pages at a time | A busy thread delayed its commands | Measured only in the prototypes: 1.0 to 1.6 GB/s |
| Each command costs its submitter 2 µs | The bed omitted the block layer | 2.2 to 2.5 of the controller's 18 CPUs at 1.1 million commands a second. It is the largest entry of the profile. |
| A long submission reaches the drives in groups of 32, as from the kernel's plug | At first the submitter paid for all commands and then handed them over at once, so a destage batch waited twice | Commands over 100 µs late: 17 to 24% before on Zen 3; 0.7 to 7% after on Emerald Rapids. The hosts differ. |
| 8 emulator threads in place of 6 | A thread copies 3 to 6 GB/s, and 2.2 GB/s need 24 | The controller has 18 CPUs in place of 20 |
| Compact stores | Local drives were never measured at the real size | `real-size --local-drives` |

## The buffers

| Option | Verdict |
|---|---|
| Each connection has its own memory | The earlier design. Huge pages would take 4 MiB for each of 500 connections. |
| A pool of fixed size for each thread | The prototype. A hung drive empties it. |
| **A sparse pool for each thread, large enough for every quota at once** | Chosen. It grows by huge pages. Nothing waits for a buffer, so no connection needs to wake another. |
| The engine's own blocks go to the drive | Not built. It would save up to 1.1 cores of copies in the destage, but a helper process cannot map those blocks, and a late read would write to them. |

A window leases the buffers of its reads. A part beyond the leases' quota, a single block and a part from a socket are copied instead, so the window has one way of decoding for any mix of them.
Sources that all come from sockets are still added as they arrive, because those bytes are in the cache.
