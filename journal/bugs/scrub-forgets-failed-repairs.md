# A scrub can succeed although a repair has failed

**Found by** an independent test by a model, on 5057e4d6, in two of two runs of each case. It had looked for siblings of 39633d5e, which reads a scrub's repairs back.

**Symptom.** `scrub wait` exits with 0 and counts the blocks as repaired in three cases:

- A disk lost the repairs of 256 corrupt blocks, and the controller restarted during the scrub. `ecvol check` then found 256 mismatches.
- The same with 16 persistent media errors. The health also changed from `MEMBER_FAILING` to `OK` at the restart.
- A journal had 16 persistent media errors, without any restart.

**Cause.** The scrub's cursor and count are checkpointed, but `Walker::repaired_rows_` is only in memory. A new term loads its `DefectList` from the repairable marks, which the repair has removed, so `can_tolerate_eviction` no longer knows those sectors either. The repairs of the journals and the metadata are not read back.

**Open.** No fix has been tried.

**Expected failures.** `FailedRepairTest.*`. None covers the metadata.
