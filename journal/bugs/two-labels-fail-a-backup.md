# Two jobs with different labels failed each other's backups

**Fixed.** Found by an independent test by a model, in the change that [sends eight volumes at once](../backup-throughput.md). No release had that change.

**Symptom.** With two jobs that started together, 11 of 72 runs exited with 1 and `it has no bitmap`, against 0 of 62 before. No data was wrong.

**Cause.** A refused send was repeated only once. A collision of the two claims spent that repetition, and the next attempt chose as its base a bookmark that the other job then deleted.

**Fix.** A refusal does not count if the snapshots of the source or the target have changed since the send was planned, up to 20 times for a volume.

**Test.** `test_job_repeats_its_send_as_long_as_another_label_makes_backups` fails without the fix. With it, about 1,700 jobs that started in twos and threes, on 1 to 10 volumes, all succeeded with the right content, on a loaded machine and partly under TSan.

**Cost.** Up to two admin requests after a refused send.
