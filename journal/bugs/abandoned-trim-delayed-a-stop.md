# A trim that nobody awaited kept a stopping controller for half a minute

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** After SIGTERM, the connection of a long first trim was closed at 5 s, and the controller exited after 23 to 28 s.

**Cause.** Nothing ended the copy of the old content. Reconnections and evictions wait for a running write in the same way.

**Fix.** When the server closes a connection, or its client leaves without `NBD_CMD_DISC`, its trims stop before their next part and change nothing. The keys stay, so a repetition continues there. The same stop took 5.2 s.

**Tests.** `TrimSaveTest.CancelledTrimStopsAfterItsPartAndChangesNothing` and `test_trim_of_a_lost_connection_stops_and_changes_nothing`.
