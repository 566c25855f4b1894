# Poison blocks

## The problem

Up to 4.0.0, `bad-block discard` stored zeros for a block that it gave up. Zeros look like data, so the marks `lost`, `intact`, `restorable`, `discarded`
and the entry `kLostEntry` had to say which codeword was true, and had to survive every crash and every overflow of the state log in the right order.
Four known issues were orders that they did not survive. Each earlier fix had added a mark or a condition to the replay.

## The decision

The discard stores 4 KiB of keyed hashes of the block's address, and gives them an ordinary entry. Every codeword that a row has had since its last write
is then true, so parity may prove any block, and the marks only list bad blocks. `checksum/row_decision.cc` decides a row from its blocks, entries, marks and the operator's consent.

| Option | Result |
|---|---|
| Write the row through the overlay without an intent | Rejected. A crash between the poison and the parity leaves k blocks of two codewords. |
| Write it as a tenant's request | Rejected. It must be ordered against queued writes, and the data journal may be full of the held writes that the discard is to release. |
| An intent that holds the row, committed under the window's fence | Chosen. Cached blocks are newer by construction, and it can be a compaction record. |

With `--segment-size` below k + 1 blocks, a row exceeds one record, so it continues in further intents. Such a set needs free journal space for a discard. The default segments always suffice.

## What the first design got wrong

| Plan | Counterexample | Now |
|---|---|---|
| A contradicted block gets the entry of poison, and its mark is deleted | A set of format version 1 may have no table, and so no entry | The mark stays, and an overflow drops it |
| The blocks of a record that `recover` gives up get the entry of poison | They return today if they match their entry, and would be lost | They get `unproven` and keep their entry |
| One durable mark for a whole row of an earlier release | Without a table, the row's intact blocks would become errors | `unproven` is a mark of one block. It has the number of the old `lost`, so old logs need no rewriting. |
| More than k agreeing blocks prove any block without an entry | A write that the data block and all parities have lost agrees with itself. Its entry had rejected it before the table's row was lost. | Such a block gets `unproven` |
| Every `kLostEntry` means that there is no entry | A log of 4.0.0 that has overflowed omits the marks of placeholders | The log keeps one flag for that |
| Placeholders become poison at the upgrade | It would be a write without a command, to rows that may be degraded | The next discard does it |

A first encoding marked the discard's intent with a `data_sequence` of 2^64 − 1. Recovery takes that field as the proof of a commit (J13), and listed lost records until the memory ran out.

Readers keep their own fast path, which accepts a block only by its entry or by a whole consistent row, and leave every other row to a window.

## Checks

| Check | Result |
|---|---|
| 1,000 seeds | No failure |
| 1,500 seeds on a build that forgets `lost` and `poisoned` at every start, and writes every discard as a compaction record | No failure. Directed tests of large discards timed out, because each such record waits for a checkpoint. The timeout now counts from the latest record. |

## Cost

A read compares 8 bytes of each block that it answers. A discard journals k blocks for each row. Neither was measured.

## A later find

One of 1,000 seeds kept a write in the journal for good. A crash had left its row undetermined, and the row's only unknown block was past the volume's end,
where no tenant can overwrite it and `bad-block list` does not show it. The catalog zeroes such blocks, but found them only by their marks, which an undetermined row never gets.
It now visits those rows too (`UndeterminedPaddingTest.*`).
