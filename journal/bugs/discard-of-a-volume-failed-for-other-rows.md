# `bad-block discard VOLUME` failed although the volume was readable

**Found by** a code review (a model).

**Symptom.** With p members lost and a lost row of the checksum log, the command claimed that blocks still read as errors. It advised a discard without a volume's name, which accepts the unverified blocks of all volumes.

**Cause.** Its final check counted every uncovered row: those of an upgraded set that never had entries and need no spare block, and those of other volumes.

**Fix (K7).** It counts only the volume's rows that have lost their entries. The health report omits the rows that never had entries, too.

**Cost.** The check looks up the owner of each uncovered extent, until one belongs to the volume. Not measured.

**Tests.** Both `UnverifiableRowsTest.*` failed before the fix.
