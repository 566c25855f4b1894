# The scrub and the list of bad blocks hid known damage

**Found by** independent testers (models) of damage and of the operator's tools.

**Symptom.** `scrub start --wait` exited 0 although the set had bad blocks, and did not read the rows that an unfinished scrub had passed. `scrub wait` exited 0 if no scrub had ever run.
While p members were absent, a block with a media error failed every read, and neither `bad-block list` nor health named it.

**Cause.** The exit status came from the rows that this scrub had newly found. A start during a scrub only resumed it. A row that an absent member may complete gets no lost marks, and only those were reported.

**Fix.** The exit status includes the set's bad blocks, and a start begins at the first row. The list, health and `unreadable_block_count` include the missing data blocks of damaged rows that lack a member.
Giving such rows lost marks was rejected, because an unreachable disk must not make a block bad.

**Cost.** A start discards the progress of a running or paused scrub; `scrub resume` keeps it. While a member is absent, the control thread examines up to 4,096 damaged rows twice in each `absence_timeout`.

**Tests.** `ScrubRestartTest.*`, `UnreadableReportTest.*` and `tests/e2e/test_bad_block_discard.py`.
