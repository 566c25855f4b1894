# Replies are late while more than p members have media errors or hung sectors

**Found by** `ecvol-bench campaign --faults 30 --media-error-overlap 12s`, in 7 of its first 12 runs.

**Symptom.** Some requests of a run were answered after 5.4 to 6.8 s, with an error or after the media errors had ended. No answer was wrong.

| Cause | Fix |
|---|---|
| A request waited in the NBD server behind a blocked one: for admission, for the order between connections, or in the socket. Its own timeout began only afterwards. | The server passes the arrival time on. The wait counts if a request of the volume has just failed or taken over 1 s. |
| Hung sectors and slow media errors held up the destage before any row was known to be damaged. Writes waited for journal space, and did not count as blocked. | A request is blocked while slow reads find more than p failures in one row. The first rule counted members, and [failed writes of a healthy set](errors-in-different-rows-failed-writes.md). |

**Rejected.** Counting every wait: a backlog under a rate limit would fail in any short outage. Failing all requests at once after the first, as in an outage: a read would no longer succeed as soon as its block returns (A10).
Ending a slow read at three quarters of the timeout failed `HungReadTest.SlowSectorStaysReadable`, so it gets the whole timeout.

**Cost.** Under such faults, writes to intact rows fail once the journal is full, where they used to be late.

**What remains.** Of four campaigns with the first rule, on a busy machine, three met the bound. Seed 3 had two writes of 5.4 s, which began just before the media errors and are not traced.
Both runs of seed 1 ended with over 37,000 bad blocks 20 s after the faults. In one that was examined the count had fallen from 50,474, so the repair may only be slow. The other also had errors 20 s after the media errors had ended.
A simulated run had writes that waited 0.56 s, against its bound of 0.5 s, for an extent while freeing stalled after a loss of the checksum log. That is not traced.
The server's estimate of a wait in the socket has no directed test. The campaigns of CI do not use `--media-error-overlap 12s`.

**Tests.** `UnreadableRowLoadTest.*`, which failed before the second fix. `VolumeExportTest.WaitCountsTowardTheTimeoutOnlyBehindAFailedRequest` and `UnreadableRowTest.TimeoutIncludesTheWaitBeforeTheEngine` cover the first.
