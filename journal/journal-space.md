# Journal space

## Problem

Version 2.0.0 could stop every write for good with only p members absent.

| Faults | Cause |
|---|---|
| Two members fill their journals, the controller crashes, and two others die. One row is undetermined. [Campaign 85003](history-checker.md#a-full-journal-and-an-undetermined-row) found it. | Admission tests any k members, so the others can fill to the floor. Once they were among the only k, the intent that would have freed them was refused. |
| Two members are dead, a third has media errors, and a slow disk fills the journal. | Undestageable blocks were rejournaled a whole batch at a time, which did not fit the two segments that tenants left. |
| The same damage on large disks, and many writes to it. | The undestageable blocks took the whole dirty budget, and were all rewritten every 125 ms. |

## Options

| Option | Verdict |
|---|---|
| A lower floor for the record that is refused | Tried in `6d71927`. Each recovery takes further segments, so any floor can be passed. |
| Grant each record all the space that it will need later | No grant bounds the segments that reconnections open, and a new controller does not know an absent member's usage. Not built. |
| Move undestageable rows to a spill area | It is finite too, and needs a format, invalidation, erasure and free extents. Not built. |
| One floor, and a bound on what may go below it | Chosen. [The architecture](../docs/architecture.md#journal-space) has the five rules. |

A model of one member's segments, with any absences and crashes, had no stall in 326,588 enumerated states, and no journal took more than five segments
below the floor. Four are too few. In 5,000 random walks of that model, removing the term limit deadlocked 2,689, removing compaction records 4,863,
keeping duplicates 25, and never ending a term 4,380. A second model, of twelve members, stalled or blocked its recovery in 65 of 20,000 runs with the old
rules and in none with these.

With nine lanes, the reserve grows from 65 to 108 of 511 segments. The smallest journal must not grow, because existing sets have it. There the
largest request no longer fitted above the tenants' threshold by one segment, so that threshold falls for such a request, but not below the floor.

## Undestageable rows

The first design kept their blocks in the dirty budget, and only stopped a volume that already had such a row. That fails if many volumes write once
each: every one is admitted before its first destage fails. So the blocks leave the budget, and above an eighth of it the writes of all volumes read
their rows first. Writes to an undetermined row are not refused, because that row may have only p losses.

A pass moves the oldest blocks first, one record at a time, so it needs space for one record and not for all blocks. A compaction record is needed only
when even that is refused. A solved undetermined row used to get an intent of its own, which needed space. It now keeps the intent that it has.

## Proof of a commit

A last record with two dead members and a flipped bit in its third copy was taken for a torn write, and its blocks read as old. Only a later header of the
same journal proved a commit. Treating every corrupt fragment as a loss would stop a set after an ordinary power loss with p dead disks. So each checkpoint
now carries the committed sequences, a commit requests one, and an intent proves the data records that it names. A crash within about one
`checkpoint_interval` of the write still leaves no proof. Closing that gap would take a second round trip for each write.

## Checks

On the engine of 2.0.0, `JournalSpaceTest` stalled in two of three seeds of the first row above and in all three of the second, and `DamagedRowsTest` failed
the writes of an intact volume. `WritesResumeAfterRandomDelaysResetsAndPowerLosses` passed seeds 1 to 120 with the new rules.
