# Trims of volumes with a snapshot took memory without a bound

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** With 16 trims on each of 300 volumes, the controller grew to 7 to 13 GiB.

**Cause.** Admission counts payloads. A trim has none, and held 2 to 3 MiB of old content.

**Fix.** A lane copies at most 16 parts of zero writes at once, and volumes take turns.

**Cost.** Trims that wait for a damaged row hold their turns until they expire, which delays the lane's other first trims.

**Test.** `TrimSaveTest.LaneCopiesABoundedNumberOfPartsAtOnce`.
