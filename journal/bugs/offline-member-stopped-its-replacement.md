# A waiting replacement never continued once its member was offline

**Found by** an independent tester (a model) of the membership.

**Symptom.** A replaced disk had returned, and its replacement waited for another copy. After `disk offline` for the old disk, the replacement stayed at its cursor.

**Cause.** A copy resumed only while its member had a session, and an offline member never exchanges its disks.

**Fix.** The copy also resumes for an offline member, and decodes its rows, as a running copy does.

**Test.** `ReplacedDiskTest.WaitingReplacementContinuesWhileItsMemberIsOffline`.
