# A half-open connection kept a returning guest fenced

**Found by** an independent tester (a model) of the clients.

**Symptom.** A guest migrated back to a host that had lost power, and its writes failed until `volume readmit`.

**Cause.** A start notification ends no fence while an earlier connection of its name is open, and the crashed process's was open until TCP's next retransmission.

**Fix.** The new process's first write probes the earlier connections, and ends the fence if none answers. They stay superseded, so the timeout of the probes admits none of their writes.

**Cost.** The refusal beside a live earlier process takes 2 s.

**Test.** `test_half_open_connection_does_not_keep_a_returning_guest_fenced` in `tests/e2e/test_writer_fences.py`.
