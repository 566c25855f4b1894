# An unreadable state log made a stale former disk current

**Found by** independent testers (models) of the membership and of the clients' histories.

**Symptom.** The state log was unreadable on every member for a few seconds of a takeover. The rebuild restarted from its first row. The former disk later returned, counted as
complete, and its stale blocks entered the parity.

**Cause.** A takeover without the log reset the cursors of the members that were out of sync, and kept those of the alternates without their dirty rows. It decided so at the first
error, and without trying slow or offline members.

**Fix.** It does without the log only if no slot is out of sync and no alternate exists. Otherwise it repeats its attempts with every member, until the log is readable or the
operator runs `ecvol recover --accept-data-loss`. That consent applies to one checkpoint, and also forgets the alternates.

**What remains.** If the log holds bad blocks, there is no such exit, as before. Their marks may be all that keeps wrong bytes from being served.

**Cost.** A degraded set is unavailable while no copy of its log is readable.

**Tests.** `UnreadableStateLogTest.*`.
