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
