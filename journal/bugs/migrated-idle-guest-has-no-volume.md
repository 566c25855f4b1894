# A migrated guest's volume had no writer until its first write

**Found by** reading.

**Symptom.** The source of a migration exited before the destination had written. A client with another label could then write to the running guest's disk.

**Cause.** The source's `NBD_CMD_DISC` released the volume, and only a write claimed it.

**Fix.** At that release, the oldest candidate with the writer's label becomes the writer, if it is connected and may write. Nobody is fenced.

**What remains.** Nothing is passed to a destination without a connection, which may be that of a failed migration, or to one whose host may run an earlier process. Either could keep the
volume after the guest's proper exit. A guest that has just been started also has no volume before its first write.

An independent tester (a model) showed that one earlier destination that was killed also prevents the succession (`test_destination_has_the_volume_after_an_earlier_failed_migration`, an
expected failure). Skipping it needs a fence, because the successor's first write would no longer add one, and that fence could refuse a live destination. This was not tried.

**Test.** `test_destination_has_the_volume_when_its_source_exits_before_its_first_write` in `tests/e2e/test_writer_fences.py`.
