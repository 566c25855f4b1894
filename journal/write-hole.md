# Closing the write hole

## Problem

A partial-stripe write changes a data block and p parity blocks on different disks. A crash between those writes leaves a
row whose parity matches neither state. If a disk is also missing, blocks that nobody was writing decode to garbage. Any p
disks may be missing at the next start, so this applies to writes on a healthy set too.

## Options

These were compared by reasoning and by counting block writes. The last two were built.

| Option | Block writes per 4 KiB write | Verdict |
|---|---|---|
| Write-intent bitmap and resync; partial parity log | about 3 | Resync needs every data block, so a degraded set stays exposed |
| Read, then journal data and parity, then acknowledge | about 6.75 | A disk read and the rebuild fence are in the tenant's latency |
| Journal the data and acknowledge; later journal an intent with the new data and parity | about 8 | Simplest recovery, but above the target of 7 |
| **The same, with an intent that refers to the data records** | 6.75 plus headers | Chosen. Measured: 5.9 to 6.4 at the sustained rate, where rows merge; 7.5 to 7.9 at 150,000/s, where records are narrow |
| Ordered destage: flush parity, then data, with one changed byte per sector in the intent | about 4.3 | Not adopted at first (`ordered-destage.md`), and now the default: `witness-intents.md` |

## Decisions within the chosen design

**An intent names its data with one number.** The first idea was a record sequence for each block. A batch always takes the
newest version of every block in its rows, so "the newest version before data record S" says the same, and a row costs at
most 11 bytes in the descriptor.

**Published rows go to an overlay, and are unlocked before their home writes.** Three ways to deal with a home write whose
disk disappears were considered:

| Way | Problem |
|---|---|
| Hold the rows until the write is settled | Every rebuild window waits for two checkpoints. With p members out of sync, the stalled destage blocks the catch-up that would release it |
| End the term, and let recovery sort it out | Recovery meets the same state, and tenants are disconnected by an outage that parity covers |
| **Keep the new blocks in memory, where every reader finds them** | Costs memory for the untrimmed journal, and a hash lookup for each read |

Recovery then needs no code of its own to write homes: it publishes the intents in the overlay.

**Whether a member gets a write is decided when the write is issued,** and not when the intent is made. Only a parity that
cannot be computed cheaply is omitted in the intent. Wrong guess: that intents can be replayed one after the other. An older
intent would put its parity on a member that a later intent omitted and that has caught up since. Replay therefore folds all
intents of a row first.

**A record is at most k − p fragments wide,** 8 and not 9 for 10+2. It then fits any k members, so two failures in flight
never force a new encoding. That costs 1.25 instead of 1.22 blocks per block.

**Recovery copies only the records that were in flight.** Writing the whole live journal again needs twice the space.
Each header says up to where the records were complete, and a window bounds the rest to one segment for each journal. Wrong
guess: that the copies can be written at once. An uncommitted checkpoint of an earlier recovery may refer to segments that
this one reuses, so a checkpoint that repeats the old state is committed first.

**A lost block is a mark, and the row stays a codeword.** With fewer than k valid blocks, zeros take the place of the lost
ones after the marks are durable. Marking the parity as bad instead would leave later writes to that row unprotected.

## Evidence

The simulator crashes the controller after every disk operation of a partial-stripe write, with every choice of up to p missing
disks (`docs/promises.md`).
