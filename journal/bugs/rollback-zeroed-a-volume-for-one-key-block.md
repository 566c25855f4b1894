# `rollback --accept-data-loss` zeroed a volume because of one key block

**Found by** a model's reading of 5.0.0, and confirmed in the simulator.

**Symptom.** A key block became unreadable after the rollback had started. The command then wrote zeros over all the rest of the volume, and succeeded.

**Cause.** An unreadable key may belong to any block, so every block counted as lost, also if the error was transient.

**Fix.** The rollback stops at such a key block, whatever its options are, and continues there when it has returned. Only after `bad-block discard` does `--accept-data-loss` skip the rest of that extent's keys.
Their blocks keep a later content, and the event `rollback_incomplete` says so.

**Tests.** `RollbackKeyDamageTest`.
