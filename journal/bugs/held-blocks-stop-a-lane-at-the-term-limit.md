# Held blocks stop a lane at its term limit

**Found by** fresh simulator seeds, after undestageable rows had lost their time limit. Version 3.0.0 had the same stall until its timers gave the rows up, which made replies miss the bound of P4.

**How it showed.** After two crashes in quick succession, every write of a lane failed, deleted volumes were not freed, and a scrub never ended. The journal was nearly empty.
A write of another lane that needed a freed extent waited without any bound.

**Cause.** A journal with records of two earlier terms admits only a compaction record, and the undestageable blocks exceeded one. Only that lane's own requests counted as blocked.

**Fix.** Such blocks, and such undetermined rows, are rejournaled in ordinary records while k members have half of their segments free. A lane whose tail they still hold counts as blocked for all lanes.

**Cost.** For these records the term limit no longer bounds the segments below the floor. A member that is at the floor loses one more segment with each crash that precedes the next trim.
The model in [journal-space.md](../journal-space.md) was not run again.

**Test.** `HeldWriteTest.MoreBlocksThanOneRecordStopNoWriteAtTheTermLimit`. The rule for undetermined rows and the count across lanes have no directed test.
