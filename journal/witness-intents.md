# Intents with witnesses

## Problem

An intent held the new parity of its rows: 2.6 of the 9.1 blocks that a uniform 4 KiB write put on the disks of a 10+2 set.
[An earlier attempt](ordered-destage.md) removed that payload and was not adopted, because it could turn a damaged row into an
outage of the set, and because it kept every row in flight twice as long.

## The three forms

| Form | Payload for one changed block | Data waits for parity | Right for |
|---|---|---|---|
| Parity | p blocks | No | Every p |
| Delta and witnesses | 1 block | No | Every p |
| Coded old data and witnesses | p check blocks for each set of old blocks on distinct members | Yes | Every p |
| Witnesses only | 20 p bytes | Yes | p ≤ 2 |

Witnesses only was built. The other two were scratch changes on top of it, which wrote their payload and could not replay it. All four
ran from one binary, once each: `ecvol-bench run --runs 1 --scenarios rebuild --distributions uniform --healthy 4s --cycles 3s
--disk-size 512MiB --writes-per-second 10000 --skip-read-back` on 8 CPUs, without commit threads.

| Form | Bytes per tenant byte | Packets/s, healthy | Cores, healthy | Controller; disk cores, rebuilding | Backlog, MiB |
|---|---|---|---|---|---|
| Parity | 9.25 | 82,400 | 3.0 | 1.7; 1.7 | 8.4 |
| Delta | 7.89 | 64,700 | 2.2 | 1.7; 1.7 | 8.3 |
| Coded old data | 7.32 | 77,200 | 3.0 | 1.7; 1.8 | 8.3 |
| Witnesses only | 6.66 | 78,100 | 2.9 | 1.6; 1.8 | 8.0 |

**Only the bytes are a result.** The machine had a load average of 70 on 32 CPUs, and a starved controller makes larger batches, so the
packets and cores do not separate the forms. The same four runs at the full 150,000 writes/s were overloaded and dropped requests.

The savings of 1.36, 1.93 and 2.59 blocks are near the computed 1.19, 2.13 and 2.54. The shared group commit writes 7.2 bytes with parity in
the intent, so only witnesses reach the target of 5 (computed: 5.8, 5.3 and 4.6). Coded old data needs the same ordering, and would gain
only p > 2.

| Further runs, with a rebuild in about half of their time | Result |
|---|---|
| Rows with witnesses, uniform, 10,000 writes/s | 92,016 of 94,412 |
| Rows with witnesses, skewed, 20,000 writes/s | 101,592 of 103,523 |
| Restart; takeover at 25,000 writes/s, s | 1.23; 1.01, against 1.30; 1.13 with parity |

## What the CRC changes

The earlier design trusted its witnesses, so every premise had to be durable: the parity settled and committed before the data, and the
row's earlier intents trimmed in a committed checkpoint. Now replay accepts a parity only if it has the intent's CRC, and tries the
row without each one or two of its blocks. A disk that breaks a premise is then just one of the p losses, which it is anyway.

| Rule | Earlier | Now |
|---|---|---|
| Data is written | After a flush, a confirmation and a commit | After the flush, about 5 ms. That hides behind the checksum log, so the backlog stays. |
| A hot row has witnesses again | When its intent is durably trimmed | When its writes are flushed |
| A row that needs an unreachable member | The set waits | The row waits, and its intent is carried |

The checksum table is not used, although it could arbitrate too. Its log may take seconds to load after a takeover, and a set of format
version 1 has none.

## Wrong guesses

| Guess | Counterexample | Fix |
|---|---|---|
| The CRC can replace the witness bits | Blocks that end with their own CRC-32C all have one CRC. With an odd k, one coefficient of the code is 1, so old and new parity share their CRC too. | A parity needs both |
| A flush is enough for an omitted parity | After a crash its dirty mark is gone, and the member is in sync with an old parity beside new data | Such a batch waits for a checkpoint |
| A parity that replay cannot compute may be marked as bad | With two members unreachable and a media error in the row, that block stayed lost after they returned | The row is undetermined until then |
| Such a row may always wait | A parity that was corrupt before the destage never matches, and waiting would fail reads with only p losses | Readers decode from the solved parity meanwhile |
| That parity may be given up if another one keeps the row decodable | The blocks that seemed to keep it decodable included a corrupt one, or an omitted parity whose dirty mark was not durable. A member that returned late then cost data. | Every unsolved parity waits for the unread blocks |
| A catch-up may wait for a held block | After a crash, two members were behind in different rows and a parity's member was dead. It could be left out only after a catch-up, so the set stayed unavailable. | Replay leaves such data in the cache, and its next intent has the parity |
| An undetermined row's intent can wait for space like any other | The row holds the tail. After several takeovers the journal was too full for that intent, and a campaign's set stopped writing. | It may use the last free segments |

## What stays weaker than parity in the intent

- A row in flight tolerates p losses, like a row at rest. With its parity in the journal it tolerated more.
- While a parity write stalls because more than p members are lost, a rebuild cannot write that batch's held blocks. After a replay
  it can, if the journal has space for one more intent.
- A row whose parity was wrong before its destage is not rebuilt until its unreachable members return or are replaced.

A hung disk now throttles the main load for 0.3 to 0.4 s, just after it is recorded as absent. One run on disks of 4 GiB had 332 ms, many
throttled writes and no wait for journal segments. The probable cause is that the data which was held for that second must be written
before anything is trimmed, while the cache reaches its limit. This is not confirmed and not fixed.

## Tests

Seeds 1 to 23,000 of the simulator had 12.1 million rows with witnesses. Replay recovered 198,580 of them, read the whole row for 28,521,
left 834 undetermined for a time and gave up 978 parities. Seed 13081 failed in rows of the checksum table, which have no intents, after
that table had lost a row. A campaign of 60 faults on real processes passed.
