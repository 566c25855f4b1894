# The consent to a loss ended with the term

**Found by** an independent tester (a model) of the upgrade, for the checksum log. Simulator tests confirmed it for a journal record and a catalog block.

**How it showed.** With a standby, `ecvol recover --accept-data-loss` exited with 0, and the set kept waiting for the same loss.

**Cause.** Two controllers that cannot serve displace each other. The consent was only in one term's memory, and the command returned before it had any effect. The standby, the
journal, the checksum log and the catalog each had their own state for it. The last two were flags, which also covered any row or block that failed later in the term.

**Fix (J16).** All four use `LossConsent`, which accepts only the losses that are requested at that moment. The consent ends the report that invites a takeover. The command succeeds
only after a checkpoint has committed the effect: the trim of the lost records, the discard of the checksums, or the rewrite of the catalog's row.

**Rejected.** A consent that is stored in the checkpoint. The sequence of a lost record at a journal's end is used again, so a stored consent could cover a later loss.

**What remains.** A damaged catalog is not rewritten until `catalog restore`, so each takeover before that asks again for its unconfirmed blocks.

**Cost.** The command waits for the recovery. After 2.5 × `io_timeout` it fails, although the recovery continues.

**Tests.** `*.SuccessfulConsentOutlasts*` and `AcceptedJournalLossTest.ConsentCoversOnlyTheRecordsThatWereMissing`.
