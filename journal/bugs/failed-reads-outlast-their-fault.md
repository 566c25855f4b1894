# Blocks stay unreadable long after their reads have stopped failing

**Found by** two independent testers (models), of disk damage and of the recorded histories.

**How it showed.** Three members of a row closed their connections at its reads for 2 s. The block then read as an error for 63 to 65 s, although the runbook names 16 s.

**Cause.** A block whose reads hang or end the session was refused without a read for 64 absence timeouts, and that time doubled at each failure, up to 68 minutes.

**Fix (S6).** A disk's unreadable blocks are retried at a total rate of one in 16 absence timeouts. After a successful retry, all are retried until one fails. The two cases now fail reads for 14 and 16 s.

**Cost.** While such a block cannot be repaired, its disk loses a session every 16 s, where that used to become rarer.

**Tests.** `*InferredMediaErrorTest.*`.
