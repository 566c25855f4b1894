# Unreadable blocks, and windows beside a failing drive

## The problem

Version 2.0.0 treated a media error as final. If a row had fewer than k blocks, a window wrote zeros over the unreadable one, so that
the row had a codeword again. Media errors of two seconds on three members therefore destroyed intact data. A window also waited for
every member while its fence held up the destage, and located a media error with one request after the other.

## What an undecodable row does

| Option | Result |
|---|---|
| Wait for ever | A rebuild never ends, and no tenant can overwrite the bad block, because its destage needs the row |
| Give the rebuilt disk a new mark for "no content" | It changes the state log's format, and leaves the row's other blocks without any redundancy |
| Write placeholders only where nothing was stored, and keep the unreadable block invalid | Chosen. The checksums tell the two codewords apart when the block returns. |

A destage that uses a placeholder may overwrite an unreadable parity, which a rebuilt block needs. So placeholders wait for twice the I/O
timeout. The price is that a row with bad blocks has less redundancy than in 2.0.0, until they are overwritten.

The first version assumed that the entries outlive the fault. Random runs showed otherwise: a fault of whole drives covers the checksum
table too. Steps that no entry can undo now wait five times the spare timeout.

The second version remembered in memory which rows never got a placeholder. Still 22 of 6,950 random runs kept bad blocks or a damaged catalog,
because the entries were lost after a restart or after a destage with placeholders. Letting the log's load and the merge wait for unreadable
rows was rejected, because both hold up all writes. The state log now has the marks `unreadable` and `intact` instead.

The first attempt with these marks returned zeros in 2 of 4,770 runs. A restored block stayed repairable, and the parities that still encoded
its placeholder agreed with each other and outvoted it. Such a block is now valid at once, and blocks that may be wrong confirm only a complete row.

## What a window waits for

A fence can admit destages and exclude them again. The versions of the overlay then show which blocks to read again. Without a bound
this never ended on the rows of the checksum log, which changed faster than a member of 40 ms could be read. The fifth wait now keeps the fence.

These are from the simulator, with 4+2 members and 4,096 rows (`WindowCostTest`, one seed):

| Case | Before | After |
|---|---|---|
| Rebuild beside a survivor with reads of 40 ms and a quarter unreadable; 0.025 s without the fault | 2.66 s | 0.030 to 0.035 s |
| Scrub of that member under load | A request exceeded the I/O timeout | No error; a destage met a fence 34 times in 19,891 requests |
| Two replacements, blocks read for each row | 8.0 | 4.0 |
| One corrupt block in every 51st row, blocks read for each row | 8.9 | 4.1 |

On real processes (10+2, 256 MiB, a busy machine), a rebuild took 1.2 and 2.1 s. Beside a survivor with 100 ms and 100 MiB unreadable it took
1.7, 2.2, 2.7 and 17.7 s. The suspected cause of the last is that repairs of the slow drive held the pacer's limit, which the simulator reproduces. With such
repairs outside the limit, five runs took 1.7 to 3.0 s. A scrub still runs at the pace of its slowest member, and had not finished there after 60 s.

Abandoning a late source that no survivor can replace doubled the reads, and took 10.7 s in place of 3.5 s in the simulator. A window that is known
to need a very late member now starts as a general one.

## The recovery after a transient fault

Two survivors failed every read for two seconds of a rebuild, on real processes under load, which left up to 120,000 bad blocks. They returned at a few
hundred rows each second, because the pacer took the tenants' wait for those rows for harm that the repairs did. Ignoring the latency while rows are
restored was not enough while each row that a reader needed got a window of its own. With full windows, the rate was above 14,000 rows each second in three runs.

## More frequent transient errors

A random run starts transient media errors before one fault in 24. These faults appeared in a few thousand seeds with one in two to four, in some runs
right after a silent corruption and its scrub, and without the exclusion of the checksum table. Each has a directed test and a mutation.

| Symptom | Cause | Fix |
|---|---|---|
| A wrong answer (seed 5300334) | A destage encoded a placeholder 7 ms after a window had marked its block as lost, and the controller crashed before the next checkpoint. The parities then confirmed each other in a check without entries. | The destage commits a checkpoint first, as a window does (A9) |
| A wrong answer, found by reading | The same check, after a state log that had omitted the lost marks | Such a term has no reads during the load of the checksum log |
| All entries were lost, although the media errors had ended 100 ms earlier | The load repeated the row's read, but not of the blocks that it had marked | It reads them again |
| Bad blocks beside a member that a scrub had repaired | Its distrust never ended. A takeover also counted its media errors as wrong blocks. | A scrub ends it, and a takeover counts only wrong blocks |
| Bad blocks in a complete and consistent row (seed 5600571) | The distrust applied when exactly k blocks were valid, whatever the returned blocks said | They count as spare blocks |
| A bad block after a replay without checksums (seed 5301491) | The replay wrote an unreadable parity, and left it marked as possibly wrong | It is valid |
| A bad block on a member that had returned no wrong byte (seed 6100461) | A term without the log adopted a copy whose rows an earlier term had discarded. It distrusted members for the blocks and parities that were computed from placeholders. | A discard writes zeros for every unknown block, and their parities are excused like the zeros |
| The same, in 3 of about 15,000 ordinary runs (seed 20008669) | Returning blocks outvoted a placeholder in an unused row of the table, which counted as its member's checksum error | A differing block of such a row is repaired without blame |
| A replaced disk's block stayed bad without entries (seed 20037812) | The copy of a stored parity to an incoming disk counted as a placeholder | The row stays intact |
| A second failover (seeds 5700365 and 5700722) | A takeover declared the catalog damaged for the marks of an earlier term | It reads those blocks again |

The last one appeared only when the runs stopped excusing errors until the background retry. A read of a bad block used to fail at once and only queued its row.
Letting the reader check the suspect blocks itself would need entries, and letting it wait like a blocked request would delay every read of a really lost block by 3.4 s.
So it waits for one window. At first it did so only for a media error, but an overflow of the state log omits that fact (seed 6000287).

A scrub that finds nothing would be better evidence against a distrust than one that repairs, but operators rarely run two. A restart already ends the distrust of a repaired
member. The scrub therefore reads one repair back, which reveals a disk that loses every write.

Seed 2005902 of 15246b2 is the replay that 5caee9e has fixed: it gave up a parity for unreadable blocks, and overwrote the old data that a dead member's block needed.
With only that change applied to 15246b2, the trace is the same up to the replay, and the seed passes.

## Two limits that stay

A write to a row with placeholders is postponed for five spare timeouts, and then makes the loss final. Refusing it instead would let one dead sector, after a double rebuild,
fail the writes of up to k - 1 intact blocks for ever, against P7. Postponing it for ever would make each write of that volume read its row first (J15), and no stop would be clean.

The merge gives up the entries of a table block that needs an absent member. Waiting for that member would fill the log and stop all writes, and the entries are recomputed
from the parity when it returns.

## Tests that depended on their seed

`LostRecordTest.RecordWithoutAProofCountsAsTorn` failed for 6 of 24 seeds, through its own fault. It assumed that a power loss drops a delayed checkpoint, but the simulated disk
completes a third of such writes, and the checkpoint then proved the commit. The witness tests made the same assumption.

`EvictionTest.BacklogAtTheSlowestOfSimilarDisksEvictsNoMember` failed for 5 of 24 seeds, through the engine's fault. A round of home writes that is shorter than the sample interval
counts as no wait. Nearly saturated disks with short rounds then look idle beside one of half their speed, which is left out for one absence timeout. An interval of a hundredth
of the absence timeout in place of a fortieth left 1 of 60 seeds, but two other directed tests then failed, so this is not fixed.

## A write to a bad block whose member is absent

Campaign 93014 lost an acknowledged write. It overwrote bad blocks 2.3 s after their media errors had ended, while their member was paused. The destage encoded the new
data with placeholders for the row's other blocks, and the home write was omitted. When those blocks returned, the parity counted as wrong, and it had been the only copy.
A directed test lost the write in all eight orders of the events.

| Option | Verdict |
|---|---|
| Decode with zeros in place of the returned blocks | Not built. It fails when a valid parity has defined a lost block, because the parity then holds the sum of the old and the new data. |
| Use no placeholder while a new block's member is disconnected | Chosen. The write stays in the journal. |
| Read the unreadable blocks again before the destage | Chosen too, because a paused member is still connected. |
| Keep the write in the journal if its home write is omitted | Not built. It would close what remains: the member fails during the destage, while more than p others still cannot read the row. |
