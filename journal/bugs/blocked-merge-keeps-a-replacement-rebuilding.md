# An unreadable row of the checksum table fails all writes

**Found by** an independent tester (a model) of the checksums.

**Symptom.** The merge [waits for an unreadable table row](rebuilt-rows-stay-bad-without-their-checksums.md), and writes fill the log and the journal. All writes then fail. A replacement is rebuilt to its last row,
but stays `rebuilding`. `bad-block discard` ends both.

**Cause.** A region that cannot be merged has its changes logged again, but only within its step's share of the log. With 10+2 disks of 7.68 TB that is 7 rows, and a region's changes take up to 48.
A replacement gets in sync only when the journals' tails have passed the former disk's fragments, and they do not move while the log is full.

**Fix.** Such a region also takes free rows of the log, before tenants do. Tenants leave the rows for one region free, or a sixteenth of the log if that is less, so this also works when the merge is behind.

**Second fix.** One unreadable sector still kept the changes of its whole region in the log. The merge now skips only the undecodable rows, which keep their copy and get a write version of their own.
Such a row takes at most 3 rows of the log instead of 48. When it returns, it is merged into its own other copy, so it may keep a record of its own for good.

**What stays open.** One pass may fill an eighth of the log in this way, which takes at least 1,092 undecodable table rows in that set, and 21 with a log of 512 rows. Near a quarter, each pass would make the next one due.
Beyond that limit, or if more than 16 such rows meet a full log, the merge still waits. This option was not built:

| Option | Drawback |
|---|---|
| Refusing only the writes to such regions | The admission would have to bound the changes that are still in the journal. |

**Cost.** The log has up to 48 rows less for a merge that is behind.

**Tests.** `UnmergedRegionTest.*`, and `SkippedTableRowTest.*`, which failed with one unreadable row before the second fix. `BlockedMergeTest.*` sets the limit to 0, because its small set cannot reach it otherwise. `BlockedMergeTest.RebuildEndsWithAFullJournal` is the expected failure.
