# What a snapshot may lose, and what a rollback needs

The measurements are single runs on a shared machine with 32 cores and a load average above 40, with sparse files as disks.

## A write whose old block is unreadable

Release 5.0.0 let the write succeed, and recorded the block as lost. A pause of three disks for 2.5 s then cost up to 103 MiB of a snapshot.

| Option | Result |
|---|---|
| Exclude the expiry of the request and outages, and keep the rest | This was the first fix. Media errors that end still cost the block, and each new exclusion needed its own test of sessions and times. |
| Believe the engine's test of whether a lost block can return | Not built. It answers no for blocks that `bad-block discard` or `resolve` can still restore. |
| Let the write commit, and keep the old row for the snapshot | Not built. The row's other blocks would have to stay too, which needs a remapping that the format lacks. |
| **Block the write until the block returns or is discarded** | Chosen. The rule has one input, the operator's poison, and the write expires by the rule of all requests. |

A wrong guess: that every bad block is poison after a discard. Two of 1,500 seeds had a block with two values, which only `resolve` ends. The error now names both commands.

## Reporting the lost blocks

| Option | Result |
|---|---|
| Store poison as the block's copy | Not built. It would reuse the marks of bad blocks, but show log offsets, stop compactions and miss what 5.0.0 has lost. |
| A count in the catalog | Not built. A write would wait for a change of the volume table, which may be full, and it misses 5.0.0 too. |
| **Scan the keys in each term** | Chosen. It needs no format change, and gives each snapshot's own offsets. A step reads 8 to 64 key blocks, and the set takes one step each millisecond. So a set of 76 TB that is full of logs needs over an hour, by calculation. |

## The rollback's memory

| Option | Result |
|---|---|
| Reserve index memory in the preparation | Not built. A volume with over 2 TB of changes could never be rolled back, and the stuck ones would stay closed. |
| Index one range of blocks at a time | Not built. Each range reads all logs again. |
| **Stream the logs, with a bitmap of the blocks that were seen** | Chosen. It takes 30 MiB for each TB, and reads the copies in their stored order. |

The rollback of 7 × 64 GiB of trims, with one block of data in each extent, had 395 of 481 GB left after about 11 minutes. Each restored block had allocated its extent again, and the other keys then wrote zeros over zeros.
With those skipped, it took 71 s at 1 ms of disk latency, and the controller's peak was 1.3 GiB. A rollback of that much data was not measured.

## The end of a log after a takeover

One extent of 80 MiB holds 10 million keys without copies, and writes waited 6 s for its scan. Continuing in a new extent would spend reserved space at each takeover.
A key's slot depends on all earlier keys, but no slot is zero, so two searches find the last key block and the last slot. With 38 volumes of 30 GiB of changes in one lane, the first writes took 10 to 50 ms.

## Indexes

Seven logs of 64 GiB took over a minute to load at 1 ms of latency, and the first index was dropped as idle meanwhile. No index of a volume is now idle during a load, and a scan reads up to 64 key blocks at once.
The first read took 16.5 s, and the second 1 ms. An index of over 4 MiB stays for ten minutes while half of the limit is unused.

## Windows

Reads [failed](bugs/snapshot-readers-share-one-memory-limit.md) when the indexes reached `engine.max_snapshot_index_bytes`. Only the last option was built.

| Option | Why not |
|---|---|
| Wait for the memory | A reader that never pauses would hold it for ever. |
| Evict whole indexes | Two readers that do not fit together would load theirs again for each read, and one that does not fit alone would still fail. |
| A fixed range for each index | The keys' distribution is unknown until the scan, and below the limit nothing should change. |
| **An index covers all blocks at first, and shrinks around its last read** | Chosen. It never grows again, so a covered block cannot lack an earlier key. |

The blocks of waiting reads stay covered, so one scan answers all of them with any limit. Shares are equal for volumes first, or a random reader's many windows would take the memory of the others.
A log keeps four windows, so that a few readers at different offsets do not replace each other's. The time of a read above the limit was measured only in simulated disk reads.

## The copies of trims

A turn that ends when its copies are queued would bound nothing, because thousands of trims can queue their first part. So it ends at their commit.
With 16 trims on each of 300 volumes, the controller's peak was 1.5 GiB instead of 7 to 13, and another tenant's longest request took 0.2 s.
