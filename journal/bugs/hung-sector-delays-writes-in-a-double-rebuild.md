# A hung sector delays writes to other rows during a double rebuild

**Open.** **Found by** a run of the directed tests with the default layout of the checksum table.

**Symptom.** Two members of a simulated 4+2 set are rebuilt, and one sector of a third never answers. `HungReadTest.DoubleRebuildKeepsTheSessionAndServesOtherRows` allows a write to another row 1.5 times `absence_timeout`, or 150 ms. With the default layout, 9 of 60 seeds exceed that, with up to 214 ms. With the sector eight blocks earlier, 27 do. With the table last, 1 of 300 runs over five sectors does.

**Cause.** Not traced. The maximum is close to twice `absence_timeout`, so a write may wait for the windows of both rebuilds in turn.

**Test.** `HungSectorTest.DoubleRebuildDelaysWritesForOneAbsenceTimeout` is a strict expected failure.
