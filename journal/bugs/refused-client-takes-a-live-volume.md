# A refused client took a live guest's volume, and an evicted one lifted its own fence

**Found by** an independent tester (a model) of the clients.

**Symptom.** A client that kept retrying a refused write took the volume when HAProxy restarted. A busy guest that was evicted could write again after a proper exit.

**Cause.** The writer's silence was counted from the other client's first refusal, and a closed connection with running requests counted as silent. The evicted guest reconnected
while its fence was being committed, and every connection that was open at the commit could end the fence.

**Fix.** Silence counts from the current write, and a connection is judged only once the cause of its close is known. A guest gets 5 s to reconnect after a reset too. Every change of the record
now takes effect in memory at once and is stored afterwards, so no connection opens between the decision and its effect. An eviction is never dropped for a newer fence.

**Cost.** A program with another label waits 5 s for the volume of a killed guest that was connected directly.

**Tests.** `test_refused_client_does_not_take_the_volume_while_the_writer_reconnects` and `test_eviction_outlasts_a_proper_exit_and_later_fences` in `tests/e2e/test_writer_fences.py`, and `tests/e2e/test_writer_model.py`.
