# After an adoption, the agent opened no plain name while a listed controller was down

**Found by** an independent test by a model.

**How it showed.** `ecvol adopt` gave the set a new UUID, and one of two controllers returned. Each open failed after 20 s, and nothing told why.

**Cause.** The agent remembers the UUID of its addresses until all of them name another one. That keeps another set at a standby's address from answering during an outage, and the two cases look alike.

**Fix.** Only the operator knows which it is. The refusal and the runbook's adoption now name the files to remove.

**Test.** `test_refusal_tells_how_to_accept_a_new_set_beside_a_dead_address`.
