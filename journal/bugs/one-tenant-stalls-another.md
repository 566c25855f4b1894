# One client stalled another

**Found by** independent testers (models) of the clients, the resources and the operator's tools. The last row was found by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Eight volumes with a rate limit delayed another's read by 30 s. | Requests held payload memory while they waited for the limit. | Under a limit, a large request passes the admission first. An export that holds nothing may also exceed the total by an eighth. |
| A slow reader delayed the volume's writer by a minute. | It held all memory of the export. | The connections that write have a share of their own. |
| 2,048 writing volumes took 8.2 GiB. | Each export could exceed the total by 2 MiB. | All guarantees together exceed it by at most a quarter. |
| A blocked reader of standard error stalled volumes. | The threads that serve connections wrote log lines themselves. | They pass them to a thread that drops the oldest. |
| Waiting reads cost quadratic time. | The end of each write made every one of them search all running writes. | A read waits for the last write that overlaps it. |

**Rejected.** Closing a connection that transfers slowly would fail requests on a saturated link. A share for each client would let one tenant take the total with several labels.

**What remains.** Slow readers still delay each other's large reads of one volume. If slow clients of many volumes hold all memory, other requests of over 2 MiB wait until a transfer ends, which takes at most `transfer_timeout`.
An independent tester (a model) saw 55 s for a write of 4 MiB beside 14 volumes with two readers of 200 kB/s each. With bounded memory, a fix has to close those readers, or read their replies in parts,
and a simple reply cannot report an error of a later part. Neither was built. The expected failure is `test_slow_reader_that_holds_all_memory_does_not_hold_up_another_volume`.

**Cost.** A volume can hold twice `max_bytes_per_export`. The speed is not measured.

**Tests.** `tests/e2e/test_tenant_isolation.py`, `MemoryBudgetTest.*` in `tests/unit/nbd`, and `RequestOrderTest.WaitingReadIsResumedOnlyByAWriteThatItWaitsFor`.
