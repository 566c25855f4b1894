# The agent's repeated write undid another host's write

**Found by** an independent test by a model, with 4 s of packet loss, and with six writers of one block beside a killed controller.

**How it showed.** Host 1 wrote A to a shared volume, and the reply was lost. Host 2 read A, wrote B and read B. The block then read A again.

**Cause.** The agent sent every unanswered write again, after a lost connection, a failover or a held error. The handshake ordered the original before the repetition, and nothing ordered the other hosts' writes.

**Fix.** All those paths first find out whether the write had an effect (F5, and O1 to O3). [The design](../repeated-writes.md) has the options and the costs.

**Tests.** `tests/e2e/test_repeated_writes.py`, `OverwriteTrackerTest` and `RepetitionRuleTest`. The finder's load ran through 120 kills without a wrong read or a failed write.
