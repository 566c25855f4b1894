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

`ecvol-bench real-size --distributions uniform --writes-per-second 200000 --phases healthy:25s,takeover:15s --skip-read-back` ran alternately on 32 AMD EPYC vCPUs, against 4.0.0 (`7ee7441`).
The host withheld 3 to 7 cores, and less with each run. **Neither version reached 200,000 writes/s there**, and the queue of the overload hides the takeover's own time, so both targets remain unconfirmed.

| Three runs each | 4.0.0 | With replicas |
|---|---|---|
| Writes/s, healthy | 72,000, 102,000, 119,000 | 98,000, 111,000, 114,000 |
| Bytes written per tenant byte | 4.83, 4.88, 4.86 | 4.91, 4.91, 4.90 |
| Writes/s in the 15 s from the kill | 40,000, 48,000, 84,000 | 58,000, 70,000, 78,000 |
| Waits for a full log | 0 | 0 |

After a crash, a takeover zeroes the replica rows of the log's window too: 3,072 rows instead of 256 in a large 10+2 set.

## What an independent check found

A tester (a model) that had not written the code read it and ran it in the simulator.

| Find | Result |
|---|---|
| If the checkpoint lacked a row's term, the loader took that of one stale block, and then believed that block, even beside two intact parities. An intact tenant block read as an error. | Fixed: the guess is withdrawn before the replicas are read (`UnknownTermReplicaTest.*`). |
| The search for replicas cleared a long row's marks of media errors. If the errors had just ended, the row looked wrong for good, and the log was given up without consent. | Fixed: those marks stay (`UnreplicatedRowTest.*`). |
| `write_dropped` named only the last part of a large write. | Fixed |
| A second crash before the catalog is loaded loses `write_dropped`. | Open, and stated in the limit |
| `ecvol check` reads no replica rows, so after more than p losses in a long row it compares only parities, and says so. | Open |
| The limit for torn parities is no proof. With p = 2, one dead member, new data, and one old and one torn parity, each candidate also gives the overwritten block. Its old entry, while the log has it, would be a second check. | Not built. The documents now call it a consequence of the checksum's width. |

Nothing failed in 300 random runs with one surviving block in each row, up to p dead members and repeated crashes. In all 36 combinations of old, new and torn blocks and dead members of a half-written 4+2 row, the blocks were readable once the members had returned.
