# An undetermined row stopped the recomputation of the checksums

**Found by** `ecvol-simulate`, run by a model: seed 70028759 of 894355b.

**Symptom.** A row had media errors on four of five members, a crash left it undetermined (W4), and the operator gave the checksum log up. The checksums then stayed `recomputing` until the run's timeout of 60 s,
and the walk read the row's window again about every 8 ms. The later rows stay without entries meanwhile, so only their parity verifies them. No data was seen to be lost or wrong.
It ends when the blocks return, or with `bad-block discard`. The simulated operator only overwrote the listed bad blocks in this run, and an undetermined row has none.

**Cause.** No window gives an undetermined row a verdict, so `Window::set_entries` reports incomplete entries. The walk covers the rows in ascending order, and does not pass that window.

**Why it is not fixed.** These options were considered, and none was built:

| Option | Drawback |
|---|---|
| Giving the row's unknown blocks `kLostEntry` | They could fail their check after their return, so an automatic step could make the loss final (A7). |
| Leaving only that row uncovered | The checkpoint has a bounded list of uncovered ranges, and the walk and its coverage handle only the first one. That was too large a change for the time left. |

**Tests.** `UndeterminedWriteTest.LaterRowsGetTheirChecksums` is the expected failure. `UndeterminedWriteTest.RecomputationEnds*` show the two ways in which it ends.

## Closed by [poison blocks](../poison.md)

`kLostEntry` now means only that a block has no entry, so the first option has lost its drawback. The row's replay queues a window, whose parity check gives the blocks their entries. The expected failure is a regular test.
