# A home write that a damaged row needs stops all writes

**Found by** a code review (a model) of the rule A12, which introduced it, and shown in the simulator.

**How it showed.** A member died between a row's intent and its home write, while other blocks of the row were found unreadable. Once the journal was full, writes got no reply.

**Cause.** The write may not be omitted, so it holds the tail. With at most p members lost, no request counted as blocked.

**First fix.** Such a member made the waiting writes fail within the bound. Writes to intact rows still failed.

**Fix.** The lane commits an intent with all of the row's overlay blocks in its payload, and publishes them again. That supersedes the held write, so the tails pass its batch.
It repeats this whenever the new intent holds the tail. The home writer omits the writes behind a held one, because the batch at a lane's tail may be among them.

**Rejected.** Moving the block back into the cache. Decoding uses only the overlay, so the row would lose one of its known blocks, and a parity has no address in the cache.

**Wide rows.** A row with more overlay blocks than a record holds was not rejournaled. It is now split over several intents. Each has all parities, so a replay needs no particular one.

**Undetermined rows.** Their held write belongs to an earlier intent. A plain intent would have replaced the row's witnesses, so one intent now has the row twice: the earlier blocks, and then the witnesses.
A first version took every block of the overlay. That includes the changed blocks once one parity is solved, and wrote them over the old content that the other parity needs. `ChangedBlockStaysUnwritten` guards that.

**What remains.** A full journal admits only one compaction record, so the held and undetermined rows of a lane must then fit one record, like its undestageable rows ([promises](../../docs/promises.md#when-a-request-fails)).
With the hidden `--segment-size 32KiB`, one undetermined row with six changed blocks fills a record. Writes then fail within the bound.

**Rows of the checksum table.** They are not rejournaled either, and were listed as a known issue, but a directed test holds no such write. A write to such a row publishes all its blocks, which clears their damage marks,
and a media error marks no published block. `TableMediaErrorTest.DiskFailureDuringAWriteToAnUnreadableRowFailsNoWrite` passes without a fix, and its writes fail if publishing keeps the marks.

**Overload.** An independent tester (a model) of trims showed that a rejournaled row still made every waiting write count as blocked, so that writes to intact volumes failed after 3.4 s.
A held write now blocks requests only once its lane's intent tail has not advanced for half of `io_timeout`.

**Cost.** Eight times a second, an intent and home writes for the held rows. Format version 4 gains one combination of an intent's flags.

**Tests.** `HeldHomeWriteTest.*`. `IntactRowsStayWritable` and `OverloadFailsNoWriteToIntactRows` failed before their fixes, and so did `HeldWideRowTest.*` and `HeldUndeterminedRowTest.*`. `HeldFullRecordTest.*` has a row that cannot be rejournaled.
