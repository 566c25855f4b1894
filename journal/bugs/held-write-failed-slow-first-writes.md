# A held write failed the slow first writes of other volumes

**Finder.** An independent tester (a model) of the metadata.

**Symptom.** One volume had a 4 KiB write that was held for a damaged row, and all disks had 400 ms of latency. The first write to a new volume, which waited for the zeroing of a deleted one, got EIO after 4.9 s (P7). Without the held write it succeeded after 7.6 s. Nothing was lost, and no release had the bug.

**Cause.** The [bound on a first write's wait](first-write-waited-for-a-blocked-read.md) took the undestageable blocks of any volume for a blocked destage of the catalog.

**Fix.** Only the catalog's undestageable rows count. No allocation waits for those of a volume: `ExtentDrainer` overwrites them with zeros in a released extent, and ignores the others.

**Cost.** One counter. A blocked read of any volume still fails a first write that has waited for its whole timeout.

**Test.** `DamagedRowRequestTest.HeldWriteOfAnotherVolumeFailsNoSlowFirstWrite`.
