# A direct client's late write followed another client's read

**Found by** the authors, who documented it as a limit.

**Symptom.** A client with a label died with a write in transit. Another client read the block as old, and later as new, although the first read must fix the outcome (P2).

**Cause.** Such a client's writes were ordered after the reads of others only while its connection looked lost. A delay of under 2 s gave no such sign.

**Fix.** C1 now applies to every direct client: a write that overlaps another connection's read starts only after an acknowledgement. [Behind a proxy](late-write-behind-a-proxy.md) that proves nothing, so the exemption stays there.

**Cost.** Such a write waits for one round trip, unless a reply has been acknowledged since the read. So does an idle writer's next write after 8,192 requests of others.
A writer that takes no replies cannot acknowledge, so `test_write_needs_no_acknowledgement_beside_a_reader` now covers only HAProxy.

**Tests.** `test_late_write_of_a_direct_client_never_follows_the_read_of_another_client` and `test_direct_writer_keeps_its_connection_beside_a_reader_of_its_blocks` in
`tests/e2e/test_abandoned_connections.py`, and `RequestOrderTest.LateWriteOfADirectClient*`.
