# One client stalled another

**Found by** independent testers (models) of the clients, the resources and the operator's tools. The waiting reads were found by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Eight volumes with a rate limit delayed another's read by 30 s. | Requests held payload memory while they waited for the limit. | Under a limit, a large request passes the admission first. An export that holds nothing may also exceed the total by an eighth. |
| A slow reader delayed the volume's writer by a minute. | It held all memory of the export. | The connections that write have a share of their own. |
| 2,048 writing volumes took 8.2 GiB. | Each export could exceed the total by 2 MiB. | All guarantees together exceed it by at most a quarter. |
| A blocked reader of standard error stalled volumes. | The threads that serve connections wrote log lines themselves. | They pass them to a thread that drops the oldest. |
| Waiting reads cost quadratic time. | The end of each write made every one of them search all running writes. | A read waits for the last write that overlaps it. |
| One tenant's 8,192 overlapping sub-block writes raised a neighbour's write p99 from 76 to 643 ms. | The end of each write resumed all waiting ones, and each scanned the earlier writes. | A write finds its last blocker in a `RangeIndex`, and only that one resumes it. |

**Rejected.** Closing a connection that transfers slowly would fail requests on a saturated link. A share for each client would let one tenant take the total with several labels.

**Slow readers of many volumes** held all memory until a transfer ended. An independent tester (a model) saw 55 s for a write of 4 MiB beside 14 volumes with two readers of 200 kB/s each.
A reply that takes over 250 ms now frees its pages as they are sent, and the export that holds the least gets them. So a request waits only until all readers together have received its size.
The test, `test_slow_reader_that_holds_all_memory_does_not_hold_up_another_volume`, had been an expected failure for the wrong reason: its configuration had an unknown key.
`ReadQueueTest.DisconnectCommandAwaits*` then failed once under TSan: the other clients freed the data in their socket buffers, so its read of 1 MiB no longer waited. With `kSlowReplyTime` at zero it failed too.
It now reads 32 MiB, and all NBD unit tests pass with that value at zero.

**Slow senders of many volumes** did the same, because a write is atomic and reserves its memory before its payload arrives. Such a payload now moves to a budget of its own when others wait.
While that is full, it returns the part that it has not received, and is suspended. Reserving in steps was rejected, because partial payloads could then hold everything and deadlock.
The tests are `test_slow_writer_that_holds_all_memory_*` and `test_slow_writers_beyond_both_memory_limits_*`.

**What remains.** Slow readers still delay each other's large reads of one volume, and slow senders delay each other. Bytes that have arrived must be kept, so senders that each deliver most of a payload
quickly and the rest slowly can still fill both budgets, with about 1.7 GiB between them. `test_almost_complete_payloads_*` is the expected failure.

**Cost.** A volume can hold three times `max_bytes_per_export`, and the server 640 MiB more. The speed is not measured.

**Tests.** `tests/e2e/test_tenant_isolation.py`, `MemoryBudgetTest.*` in `tests/unit/nbd`, `OverlappingWriteTest.*`, and `RequestOrderTest.WaitingReadIsResumedOnlyByAWriteThatItWaitsFor`.
