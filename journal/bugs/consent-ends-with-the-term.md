# The consent to lose the checksum log ends with the term

**Found by** an independent tester (a model) of the upgrade.

**How it showed.** With a standby, `ecvol recover --accept-data-loss` exited with 0, and the set kept waiting for the same row of the checksum log.

**Cause.** Two controllers that cannot serve displace each other. The consent was only in one term's memory, and the command returned before it had any effect.

**Fix.** The consent ends the report that invites a takeover. The command succeeds only after a checkpoint has committed the discard, and fails if the term or `io_timeout` ends first.

**What remains.** The consent for an unconfirmed block of the catalog or a lost journal record is also kept only in memory. Neither was tested beside a standby.

**Cost.** The command takes longer by the loader's next read and a checkpoint.

**Test.** `LogWaitTest.SuccessfulConsentOutlastsTheTerm`.
