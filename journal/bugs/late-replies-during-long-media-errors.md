# Replies are late while more than p members have media errors or hung sectors

**Found by** `ecvol-bench campaign --faults 30 --media-error-overlap 12s`, in 7 of its first 12 runs.

**Symptom.** Some requests of a run were answered after 5.4 to 6.8 s, with an error or after the media errors had ended. No answer was wrong.

| Cause | Fix |
|---|---|
| A request waited in the NBD server behind a blocked one: for admission, for the order between connections, or in the socket. Its own timeout began only afterwards. | The server passes the arrival time on. The wait counts if a request of the volume has just failed or taken over 1 s. |
| A request that arrived just after a failure waited 2 s for another connection, and that wait did not count. | Every wait counts for 5 s after a failure of the volume. |
| Hung sectors and slow media errors held up the destage before any row was known to be damaged. Writes waited for journal space, and did not count as blocked. | A request is blocked while slow reads find more than p failures in one row. The first rule counted members, and [failed writes of a healthy set](errors-in-different-rows-failed-writes.md). |

**Rejected.** Counting every wait: a backlog under a rate limit would fail in any short outage. Failing all requests at once after the first, as in an outage: a read would no longer succeed as soon as its block returns (A10).
Ending a slow read at three quarters of the timeout failed `HungReadTest.SlowSectorStaysReadable`, so it gets the whole timeout.

**Cost.** Under such faults, writes to intact rows fail once the journal is full, where they used to be late.

**Later campaigns.** Seeds 1 to 23 ran once each, on five successive builds, at load averages of 57 to 243. None lost data or gave a wrong answer or wrong parity. The last 16 also read everything back after each episode,
and fail at a logged checksum error. 15 passed whole, among them all five on the last build. The causes below are read from the histories.

| Seeds | Violation | Cause |
|---|---|---|
| 1, 4 | Errors up to a minute after the faults | [A chain of repair windows](repair-windows-form-a-chain.md), fixed. Three reads of up to 5.2 s in seed 4 are not traced. |
| 1, 14 | Reads of up to 6.5 s | They waited for the reservation of a refused write. Reads now ignore it. |
| 8, 9 | Errors after 5.3 s | The second cause above, fixed |
| 5, 6, 17 | Late replies; in seed 5 also errors, when three disks lost their sessions without an injected fault | Probably the overloaded machine: in seed 6 every commit took 0.5 s. |

At 2fc27fc, seeds 101 to 110 ran on four CPUs that they shared with builds and other tests. None lost data or gave a wrong answer or wrong parity, and nine passed whole.

**The wait before the first failure.** Seed 107 had three writes of 5.3 s, which began about 1 s before an outage. That is the 2 s of a reservation for another connection and the 3.375 s until a
request expires, as in seeds 8 and 9, but without an earlier failure. This is inferred from the numbers: the campaign's history was not kept. A wait of over 1 s for the order between connections now counts
like a slow request, for that request and those behind it. `test_order_wait.py` shows the late error on the programs before that fix.

**Deferred rows.** A batch waited 3 s for a row's hung sectors to become media errors, and pinned the journal's tail meanwhile. With eight such rows written 1 s apart, writes to intact rows failed.
The batch now goes on after `absence_timeout`. The row becomes undestageable, so it is rejournaled, and the same reader finishes its reads without a lock or a pin. A new reader would have doubled the hung commands.
A row is deferred only once, because a slow sector that answers would otherwise never be destaged. In the simulator, with the times scaled to the defaults, the longest write to an intact row beside one such row fell from about 3 s to 1 s.
Of 36 combinations of fault, dead members, rows (1 to 8) and interval, 6 failed writes before and none does now. The cost is that second wait for a slow sector.

**Bursts.** Each batch with such a row still took `absence_timeout`, and only four to six run at once. Forty rows written at once failed 16 writes to intact rows in the simulator.
Such rows now block no other request. For `io_timeout` after the first one, a batch defers its late rows after an eighth of that time, unless every disk is late, as in an overload.
Without that, the longest write to an intact row took 1.26 s against the simulator's bound of 0.5 s. Deferring only rows with more than p late reads gave 0.88 s: with p + 1 hung disks a read is not hedged, so it has one.

A disk that holds some requests and answers others keeps its session for 4 s (S1). A request that an outage had delayed could then succeed after more than 5 s. It now fails by [the rule](../timeouts.md#one-rule).

A simulated run had writes that waited 0.56 s, against its bound of 0.5 s, for an extent while freeing stalled after a loss of the checksum log. That is not traced.
The server's estimate of a wait in the socket has no directed test. The campaigns of CI do not use `--media-error-overlap 12s`.

**Tests.** `UnreadableRowLoadTest.*`, which failed before the third fix. `VolumeExportTest.WaitCountsTowardTheTimeoutOnlyBehindAFailedRequest` and `UnreadableRowTest.TimeoutIncludesTheWaitBeforeTheEngine` cover the first.
`VolumeAdmissionTest.WaitCountsIfItBeganSoonAfterAFailure` failed before the second.
`FaultyRowWriteTest.*` covers the deferred rows. Its burst and `HeldRecordTest.*` failed before the last fixes.
