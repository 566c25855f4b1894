# A continuous merge, and damage in the checksum table

## The log filled during a rebuild

Version 2.0.0 began a pass over the table when the log was half full, and freed nothing until the pass had ended. At 12 × 7.68 TB and 150,000 writes/s
it had to merge 114,890 regions in 245 s, which is 470 each second. It reached 248 during a rebuild, and the median write then took 2 s.

| Option | Result |
|---|---|
| Four merges at once | 435 regions/s in a prototype. The log still filled. |
| A larger log | Not built. The longest reply after a kill rose from 3.0 to 8.1 s with a log of 2.4 GiB. |
| Advance the tail with every step, and log a marker for each step | Not built. A takeover knows the reserve only after it has loaded the markers, and a lost marker needs a rule of its own. |
| **Overlapping passes** | Chosen. The checkpoint holds the start of 16 passes in place of one, so a set of version 2 is the case with one known pass. |

One function predicts the log's greatest length if it grows by a given number of rows with each step. With the most rows that a step can append, it
gives the reserve. With the target length divided by the steps of a cycle, it gives the pace. The log stays at 82 to 87% of 1 GiB, and the same load needs about 270
regions/s (computed). The cost is that every takeover now loads a long log, where its length used to vary between a half and all of it.

The first version rounded the rows of a step down to an integer. The scale model showed the tail advancing by 40 rows fifteen times and then by 145, because the merge
ran ahead and paused at the end of each cycle. The interval is now a fraction.

## Two flipped bits cost 150 MiB

With two dead disks, a wrong block makes a row of the table undecodable. That discarded its whole region, and all rows between two such losses lost their coverage.
After the second loss the member was distrusted, so three blocks of each of those rows became bad.

| Option | Result |
|---|---|
| Correct single bits with the block's CRC | Not built. It helps one kind of damage only. |
| A reserved entry value for "unknown" | Not built. The walk would have to read the whole table to find those entries. |
| **Keep the region, and discard one row** | Chosen. Each table block checks itself, so the intact ones stay in use until the next merge copies them. |

Looking for the same kind found a worse case: a lost log row can hold the stamps of 128 regions. The loader now takes such a region's stamp from its two copies.

| `ChecksumSalvageTest`, 4+2 | 2.0.0 | Bound that now holds |
|---|---|---|
| Bad blocks after two lost table rows | 144 | 36 |
| Uncovered rows after the same loss | 384 | 12 |
| Unreadable blocks after the loss of the stamps | 1,344 | 3 |
