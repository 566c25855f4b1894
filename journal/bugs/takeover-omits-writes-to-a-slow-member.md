# A takeover omits writes to a slow member without reading their rows

**Found by** an independent test by a model. The offline member and the other siblings were found during the fix.

**Symptom.** A 4+2 set had a dead disk, a disk with 8 unknown sectors that no write repairs, and a slow one. After a restart of the controller, 3 s of writes lost blocks for good:

| The third disk | Lost before | After |
|---|---|---|
| answers after 700 ms | 20 | 0 |
| answers after 1.5 s, so its handshake times out | 20 | 0 |
| runs at 1 MB/s, with a backlog | 10 | 0 |
| is healthy and offline, without a restart | 20 | 0 |
| is healthy | 0 | not run |

**Cause.** Only an eviction in service enabled [the read before an omission](restart-forgets-unreadable-sectors.md). A member also loses its session, or gets none, if it is too slow to connect or to read its journal, if it is evicted during the recovery, if it is offline, and while it waits to reconnect.

**Fix (A12).** The default is inverted. Every primary without a session is presumed alive, until an attempt fails to open its disk or finds it unusable. An evicted one stays so while it is unreachable, as before. [The decision](../read-back-of-repairs.md#which-members-get-the-read) has the options and the cost.
The takeover is no slower: the first client connected after 1.6 to 1.8 s before and after the fix.

**Limit.** A disk that cannot be opened, such as one behind a paused server, counts as one of the p losses. So do two unknown sectors in one row, which is not read while it keeps a spare block.

**Tests.** `SlowMemberDamageTest.TakeoverLosesNoWrite*` and `OfflineMemberCostsNoWrite*`. `HungMemberTest.TakeoverWithoutRedundancyKeepsWriting` guards against a stall, and passes without the fix too.
