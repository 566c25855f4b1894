# A hung sector delayed writes to other rows during a double rebuild

**Found by** a run of the directed tests with the default layout of the checksum table.

**Symptom.** Two members of a simulated 4+2 set are rebuilt, and one sector of a third never answers. `HungReadTest.DoubleRebuildKeepsTheSessionAndServesOtherRows` allows a write to another row 1.5 times `absence_timeout`, or 150 ms. With the default layout, 9 of 60 seeds exceed that, with up to 214 ms. With the sector eight blocks earlier, 27 do. With the table last, 1 of 300 runs over five sectors does.

**Cause.** One trace, of a write of 156 ms, shows two parts. The window of the hung sector waits for 96 ms, until its read has been split. The later windows are written, but keep their fences until it ends (R2), so the
journal fills in 20 ms. The write then waits another 80 ms for space, in which the checksum log advances by one row every two checkpoints. Both parts need a journal that the load fills within `absence_timeout`.

**Fix.** Once a finished window has delayed a destage and waited for a quarter of `absence_timeout` behind an unfinished one, the pipeline starts no further window and releases the fences of the finished ones.
Their rows stay beyond the cursor, and the next pass repeats them.

**First version.** It did not require a delayed destage. In 90 runs over three sectors, its longest write took 140 ms against 234, and no run reached the limit against 18. But it also gave windows up behind a slow repair,
and failed `WindowCostTest.RepairsOfASlowSurvivor*`.

**Cost.** Each such stall repeats the work of about that quarter, and stalls in different windows overlap less. The effect on a rebuild from a disk with many slow sectors was not measured.

**Test.** `HungSectorTest.DoubleRebuildDelaysWritesForOneAbsenceTimeout`.
