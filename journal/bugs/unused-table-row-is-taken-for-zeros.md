# A rebuild takes an unused row of the checksum table for zeros

**Found by** the simulator's random runs: seed 112004263 on c84865ff.

**Symptom.** `ecvol check` found a wrong parity in an unused row of the table. No data was at risk, because a merge writes such a row whole.

**Cause.** A takeover had zeroed the row, so its extent counted as allocated in that term. One disk then corrupted its block, and a rebuild decoded another member's block from it. The scrub found 11 of 12 blocks in agreement, and rewrote the twelfth.
The row was now a codeword other than zeros. The next term marked the extent as free, because no merge had written its regions, and its rebuild wrote zeros.

**Fix (P5).** A window records `was_damaged` when it finds an unused row whose data is neither zeros nor a block of the table. No later term then takes an extent of the table for zeros.
Reading every block of such a row would not suffice, because p members may be lost.
The log's task stores the flag, so a crash within a few checkpoints can still lose it. The next scrub then zeroes the row.

The first version did not wake that task, and its test passed without the fix too, because the test's short log made the takeover zero no row.

**Cost.** The rebuilds of such a set read the whole table, which is 0.2% of it.

**Test.** `TablePlaceholderTest.RebuildInALaterTermKeepsTheCodewordOfAnUnusedRow`.
