# A trim that nobody awaited kept a stopping controller for half a minute

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** After SIGTERM, the connection of a long first trim was closed at 5 s, and the controller exited after 23 to 28 s.

**Cause.** Nothing ended the copy of the old content. Reconnections and evictions wait for a running write in the same way.

**Fix.** When the server closes a connection, or its client leaves without `NBD_CMD_DISC`, its trims stop before their next part and change nothing. The keys stay, so a repetition continues there. The same stop took 5.2 s.
A second independent test showed that 16 queued trims of a clone block `volume evict` for over 30 s without any snapshot. So trims and zero writes that wait for their turn end too, and a committed trim finishes in the background.

**Tests.** `TrimSaveTest.CancelledTrimStopsAfterItsPartAndChangesNothing`, `CloneTrimCancellationTest` and `test_trim_of_a_lost_connection_stops_and_changes_nothing`.
