# The upgrade of a crashed, half-empty set advised deleting volumes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A set of 1.0.0 with 14 TiB unreserved reported `NO_CHECKSUMS` and "Delete volumes to free 57.09 GiB".

**Cause.** Such a set [zeroes its free space](lost-catalog-record-exposes-another-volume.md). The table waited for `free_bytes`, which stays 0 until all reservations are zeroed, and the wait counted as missing space.

**Fix.** The table takes zeroed extents as soon as enough are unreserved. No space is reported as missing while `freeing_bytes` may supply it.

**Cost.** None.

**Test.** `MigrationTest.ExtentsThatAreBeingZeroedAreNotReportedAsMissing`.
