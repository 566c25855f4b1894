# A first write waited for a blocked read beyond its timeout

**Finder.** `ecvol-simulate`, run by a model.

**Symptom.** A write succeeded after 0.52 s, against a bound of 0.5 s.

**Cause.** The only free extent had just been trimmed. Its zeroing waits for all earlier reads of the volume (V5), and one of those waited for a damaged row. That read had started after the write, which did not count as blocked.
In another run the zeroing waited for the destage of the extent's release (V2), whose row of the catalog had neither checksums nor a spare block. That write took 0.83 s.

**Fix.** A write that still waits for an extent at the end of its whole timeout fails if a read or the catalog's destage is waiting for a damaged row.

**Rejected.** The zeroing could wait only for the reads of its own extents, but one of those can be blocked too.

**Cost.** Such a write gets an error in place of a late success. So does a first write that an overload has delayed for the whole timeout, if a damaged row is being read or holds a write of the catalog.

**Tests.** `DamagedRowRequestTest.WriteThatWaits*`.
