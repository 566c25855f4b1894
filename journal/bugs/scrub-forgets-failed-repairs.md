# A scrub can succeed although a repair has failed

**Found by** an independent test by a model, on 5057e4d6, in two of two runs of each case. It had looked for siblings of 39633d5e, which reads a scrub's repairs back.

**Symptom.** `scrub wait` exits with 0 and counts the blocks as repaired in three cases:

- A disk lost the repairs of 256 corrupt blocks, and the controller restarted during the scrub. `ecvol check` then found 256 mismatches.
- The same with 16 persistent media errors. The health also changed from `MEMBER_FAILING` to `OK` at the restart.
- A journal had 16 persistent media errors, without any restart.

**Cause.** The scrub's cursor and count are checkpointed, but `Walker::repaired_rows_` is only in memory. A new term loads its `DefectList` from the repairable marks, which the repair has removed, so `can_tolerate_eviction` no longer knows those sectors either. The repairs of the journals and the metadata are not read back.

**Fix.** A scrub ends only after it has read each of its repairs again.

- The checkpoint has a bit for each 64th of the rows that has unverified repairs. A later term reads the allocated rows of those sections again, and clears each bit with its result.
- The journals and the metadata get a second pass if the first has found damage. What it finds counts as corrupt.
- Each member's record has its first 16 defective rows, so `MEMBER_FAILING` outlasts a restart. Its count is at most 16 until the next scrub.

Both fields are ignorable. A new mark of the state log would be exact, but would need a feature flag in every set that has had a media error. Moving the cursor back to the first repair would keep a scrub from ever ending between frequent restarts.

**Cost.** After a restart, a scrub that has repaired blocks reads up to all rows once more while it shows 100%.

**Tests.** `FailedRepairTest.*`.
