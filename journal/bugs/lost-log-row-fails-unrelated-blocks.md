# A lost row of the checksum log fails unrelated blocks

**Found by** an independent tester (a model) of the recovery procedures. This is what remains of `windows-believed-unchecked-blocks.md`.

**How it shows.** A volume of a 4+2 set was filled while two members were absent. After two flipped bits in the checksum log, all its 8,192 blocks read as errors, also when every disk had returned.
After a scrub and a replacement of the faulty disk, `bad-block discard` restored all of them. Before the scrub, it [gave up 4,112](discard-gave-up-intact-blocks.md), which is fixed.

**Cause.** The log does not record which entries a row has changed, so a lost row makes all of them unknown. Nothing can check a row of exactly k blocks without entries, so it is refused until the operator consents.

**Partial fix (K7).** A row with fewer than 340 records was mostly padding. It now has its records in every data block, and the loader accepts one such block if a second member confirms it.
That costs no space and no write. It covers the last row of most writes of the log below about 8,000 changes/s (339 for each two checkpoint intervals), and not the rows of a bulk load.

**No recovery can do better with a full row alone.** Take a block of a row without a spare block, which matches its newest remaining entry. In a second history, a client overwrote it, the disks lost those home writes, and the new entry was in the lost log block.
The log row's other blocks say nothing about that block's keys, because fewer than k blocks of the code reveal nothing about a further one. So both histories leave the same bytes, and answering in the first gives a wrong answer in the second.
If the row's parities were omitted, the second history needs only one lost write. The refusal loses nothing: the blocks keep their bytes, and the operator can accept them.

Only a format with more redundancy for the keys can narrow this, and it fails in the same way after some further losses. These options were considered and not built:

| Option | Drawback |
|---|---|
| A summary of each row's ranges in the next row | Random writes make it cover the whole set. Exact keys are two thirds of the records. |
| Believing a row whose decoded block matches its remaining entry | One lost write of a parity decodes the old content, which matches an outdated entry. |
| A second copy in the same log | It halves the log, which doubles the merge's writes. |
| A second log | It needs space that an upgraded set lacks, and it has the same members, so it does not help beside p + 1 lost ones. |

**Fix.** Format version 5 has such a second log, as [replica rows](../replicated-checksum-log.md), of which one block suffices.

**Tests.** `LogDamageTest.LostRowFailsNoBlockThatItDoesNotDescribe`, `LogDamageTest.LostFullRowFailsNoBlockThatItDoesNotDescribe` and those of `log_replica_test.cc`.
Other directed tests turn the replication off, so that a row with few records stands for a full one.
