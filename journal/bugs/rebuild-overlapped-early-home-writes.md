# A rebuild overlapped the home writes that its disk had got before

**Found by** a developer (a model), when a catalog test met the simulated disk's check of A4 under another schedule.

**Symptom.** Two writes to one block of a new disk were outstanding. The older one could have left a stale block behind the cursor; that result was not observed.

**Cause.** A member that is replaced while p others are out of sync is recorded as absent only after one of them has returned. Its disk could connect before that record was committed.
Its home writes were not omitted until then, so they went to rows that the first windows wrote too.

**Fix (A4).** An incomplete disk connects only after that commit, as after an ordinary replacement.

**Failed attempt.** Ending its session at the commit. The windows start before that.

**Cost.** Its rebuild starts one checkpoint later.

**Test.** `LateAbsenceRecordTest.*`.
