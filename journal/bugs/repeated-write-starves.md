# A write starved in a loop of reconnections

**Found by** an independent tester (a model) of the guests.

**Symptom.** Two guests behind HAProxy wrote to one range of a shared volume. A write of 32 MiB took up to more than 20 s, and 1,037 closes were logged.

**Cause.** [C6](late-write-behind-a-proxy.md) starts a write only if no overlapping one has started since its connection's handshake. Nothing held the other guest back between the handshake and the end of the payload.

**Fix.** The refused client's next connection reserves the range from its handshake until the write starts, for 250 ms at first. Consecutive refusals keep the reservation's position in the queue, and double its time if it had expired.
The timer decides only who waits, because C6 still judges the write. Each thread logs one such close a second.

**Cost.** The same write takes 0.28 to 0.42 s. A client that reconnects and does not repeat its write delays the range once.

**Reads** waited for the reservation too, for 4.1 s in a fault campaign whose client repeats no write. Only writes cause a refusal, so reads now wait only during a confirmation.

**An unused reservation** lasted up to 16 s after seven consecutive refusals, and other clients' writes to the range waited that long. From 2 s on, it now ends as soon as its connection
has no write that is being received or waits for its start. Such a write may be the repeated one or precede it. A fixed limit below 5 s was rejected, because it would starve every write whose transfer takes longer, such as 32 MiB at 50 Mbit/s.

**Tests.** `RequestOrderTest.ReadDoesNotWaitForTheRepetitionOfARefusedWrite`, `RequestOrderTest.ContinuousWritesDoNotStarve*`, `RequestOrderTest.WriteWaitsAtMostFiveSeconds*` and `RequestOrderTest.WriteThatIsNotRepeated*` in `tests/unit/admission`.
