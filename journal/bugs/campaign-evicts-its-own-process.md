# The fault campaign evicts its own process before a rollback

**Found by** one failure of `test_random_faults_through_the_agent_keep_every_promise` under TSan: the read-back of a whole scratch volume failed, and the agent's log showed that the volume had been taken from that process.

**Cause,** from that log and the code. A worker was killed, so its attachment outlasted the close and the rollback was refused. The campaign then evicted it. A revocation lasts as long as its process,
so the read-back after the rollback was refused for its whole timeout of 60 s. The product was right.

**Fix.** Before a rollback the campaign detaches the attachments of the closed volume instead. No check changed. The failure was not reproduced, and the change has had no independent review.
