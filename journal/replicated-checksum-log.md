# A checksum log that survives n − 1 losses

## The problem

One row of the checksum log with p + 1 losses cost the checksums of the whole set, because nothing records which entries that row had changed. With p dead disks, one flipped bit sufficed, and every row
then read as an error until the operator consented. Three of [five failing random runs](bugs/five-random-runs.md) began there. Only rows with fewer than 340 records were replicated, and they needed two blocks.

## Options

| Option | Space for 10+2 | Result |
|---|---|---|
| Replicate every row in place | None | Tried. 8 of 516 random runs lost the log instead of 69, but the log holds a k-th of its records. Seven tests of the merge failed, and a full-size set would take about 30,000 writes/s (computed). |
| Replicate every row in a log of k times the rows | 10 GiB | Not built. A set without the space must still write and load the old rows, so both kinds stay. The window, the reserve and the passes would count rows of two sizes during the migration, and the loader would handle k times the rows. |
| A second erasure-coded copy | 1 GiB | Not built. It has the same members, so it fails with p dead disks and one member that corrupts both copies. |
| Keep the rows, and add replicated rows for the long ones | 11 GiB | Chosen |

The chosen layout changes no sequence number and no rule for space. The migration is one checkpoint, with the extents and the first sequence that has replicas, and one ordinary pass of the merge. A takeover without damage reads exactly what it read before.
It writes a tenth more than the second option.

A row has k + 1 replica rows and not k, because a replicated block needs one record for its mark. Shortening the rows to 339 records for each block was the first idea. The changes of one table row would then no longer fit the three log rows that are reserved for them.

## Which block to believe

A crashed term may have written the same sequence with other records, and a disk may have lost the later write. One block therefore counts only if its term is known.

| Option | Verdict |
|---|---|
| Each row names its predecessor's term | A full block has no room for it, and the loader reads chunks in parallel. |
| A record at the start of each term | It can make a step one row longer than its share. |
| The checkpoint lists the first sequence of each term | Chosen. It has 32 entries, about 250 bytes. Older rows need two blocks, as before. |

## Wrong guess

The general window stored parities only if k stored blocks agreed with its verdict. A row that it restored from one block beside p dead members then never got the parity of a returned member, which stayed out of sync.
Four directed tests showed that. A replicated row loses no evidence by any write, so all its blocks are writable.

## Cost

At 150,000 writes/s the log has 1.8 MB/s of records. Their replicas are 22 MB/s on twelve disks (computed), 0.5% of all bytes written. Below about 8,000 writes/s every row is short, and nothing is added.

A small set had a log of a 64th of its rows, so that its window does not bound the write rate. The replicas then took up to 17% of a 10+2 set, so new sets have a 256th. Disks from about 640 MiB have the same log as before.
