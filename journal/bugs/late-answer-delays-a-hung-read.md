# One late answer delays the detection of a hung read

**Found by** the simulator's seed 63045821 at 79bfeab, run and traced by a model.

**Symptom.** A read that needed a hung block for a comparison succeeded after 0.519 s, against a bound of 0.5 s. With more than p hung sectors in a row, a directed test gets the error after 0.52 to 0.54 s.
The simulator's times are a tenth of the defaults. That breaks P4.

**Cause.** No read counts as hung for four times `absence_timeout` after its disk has answered an earlier request late, that is, after more than an eighth of that timeout.
The rule keeps a deep queue of reads from getting media errors. A request is blocked only once its reads count as hung, so it misses its expiry.

**Failed attempt.** The first timeout of a read, which marks nothing, waited only `absence_timeout` for a further late answer. The directed test then passed, but `DeepQueueTest.SlowDisksThatAnswerFailNoRead` failed:
on disks whose answers are further apart than that, queued reads counted as hung, and requests failed on a set without a fault (P7). A late error is the lesser fault.

**Not built.** A wait in proportion to the late answer's latency would still fail those requests when a small read precedes a large one.

**Fix.** The probe that a verdict needs was sent only after that wait, which cost two further checks. It now precedes the wait's end by `absence_timeout`.
So the error comes about 4.3 s after the disks have answered the reads before it.

**Test.** `LateAnswerTest.HungRowGetsItsErrorInTime`
