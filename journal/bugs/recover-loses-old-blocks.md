# `recover --accept-data-loss` loses blocks that the lost record never touched

**Found by** an independent tester (a model) of the operator's tools. A code review (a model) added the scope of the consent.

**How it showed.** With two dead members and one lost record, the command left blocks unreadable that were last written before a clean stop.
The consent also applied to every journal that failed its check later, including the catalog's, although the status named only the first.

**Cause.** The journal ended before the lost record, which dropped every later intent. Their home writes had happened, and their checksums had not
reached the log. So the new blocks counted as corrupt, and their rows had too few blocks to decode those of the dead members.

**Options.** Removing the checksums of those rows leaves exactly k blocks that nothing can check, and a half-written row would decode wrongly. Marking every
block of the dropped intents as bad keeps the others, but turns all later writes into errors. Always keeping the later writes failed an existing test: a journal that ends at its loss leaves a file system as a crash would, which is documented.

**Fix (J16).** A volume's journal still ends at its loss if no later write has an intent. Otherwise it skips the lost records and keeps the later ones. A row that a lost record may have changed at home is not replayed. Its changed
blocks become bad blocks, which decode the others without being checked, until the destage rewrites them or they match their entries. The lane admits no write
until its tails have passed the loss, because the consent is not stored. The catalog's journals still end at their loss, and its checksums are then recomputed.
The status names every journal with a missing record, and the consent covers exactly those records.

**Cost.** A block of the lost record can read as an error in place of its old content: its home write has replaced that content, and with p members lost nothing can confirm the new one. If the crash left such a row half written, its blocks on absent
members are lost too. [Without checksums](recover-decodes-half-written-rows.md), they are lost in every such row.
The tester's script expects that block's old content too, so it failed in 8 of 12 runs, each with one bad block. In the three that were traced, it was the block of the lost record.

**Tests.** `AcceptedJournalLossTest.*` and `AcceptedIntentLossTest.*`. The tests of the data record and of the consent failed before the fix, in an earlier form of their fixture.

**Checked again on cd0e5467.** The script failed in four of four runs, and each time the only bad block was the one that the lost record held. That record had more than p losses, and the runbook says that the writes
which the operator gives up may become bad blocks. So it breaks no promise.
