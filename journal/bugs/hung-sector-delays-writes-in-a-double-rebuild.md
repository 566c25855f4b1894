# A hung sector delays writes to other rows during a double rebuild

**Open.** **Found by** a run of the directed tests with the default layout of the checksum table.

**Symptom.** Two members of a simulated 4+2 set are rebuilt, and one sector of a third never answers. `TableLastHungReadTest.DoubleRebuildKeepsTheSessionAndServesOtherRows` allows a write to another row 1.5 times `absence_timeout`, or 150 ms. With the default layout, 9 of 60 seeds exceed that, with up to 214 ms. With the sector eight blocks earlier, 27 do. With the table last, 1 of 300 runs over five sectors does.

**Cause.** One trace, of a write of 156 ms, shows two parts. The window of the hung sector waits for 96 ms, until its read has been split. The later windows are written, but keep their fences until it ends (R2), so the
journal fills in 20 ms. The write then waits another 80 ms for space, in which the checksum log advances by one row every two checkpoints. Both parts need a journal that the load fills within `absence_timeout`.

**Fix.** None was attempted. The pipeline could drop the finished windows behind a stalled one and repeat them, which would slow a rebuild from a slow disk.

**Test.** `HungSectorTest.DoubleRebuildDelaysWritesForOneAbsenceTimeout` is a strict expected failure.
