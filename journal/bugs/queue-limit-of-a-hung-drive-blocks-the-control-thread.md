# A hung local drive stops a controller that opens it while one of its queue limits is being written

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** One drive of a 4+2 set held its requests, and a write to its `queue/max_sectors_kb` was pending. A restarted controller served no read within 15 s. 4.0.0 did not read that directory.

**Cause.** Each open reads `queue/chunk_sectors` on the control thread (`read_chunk_layout`). The kernel serves that file under a lock, which the writer holds until the drive's requests have ended.

**Open.** No fix has been tried. The read belongs on a thread that may block.

**Test.** None: the fault depends on the kernel's locks, and would leave uninterruptible processes behind a failed test.
