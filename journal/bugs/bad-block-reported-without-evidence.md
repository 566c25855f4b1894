# A read reported a bad block that was not bad

**Finder.** `ecvol-simulate`, run by a model, with further disk interruptions during media errors (seeds 57000011 and 57001917). The deposed controller was found by reading.

**Symptom.** During an outage, a read got `DATA_LOSS` at once, although the media errors of its row had ended. Other reads outlast a short outage.
A controller that was cut off also returned `DATA_LOSS` for a block whose overwrite its successor had acknowledged.

**Cause.** The reader accepted the result of a window that lacked the unreachable members, and waited for no window once requests failed fast. Only successful reads checked the lease.

**Fix (A10, M4).** While more than p members are lost, a read of a bad block that may return waits and expires like any other. Each new session requests another window.
A read or a partial write reports a bad block only under the lease.

**The same for checksum entries** (seed 42003361). A block was bad because its entry's row of the checksum table was unreadable. A read requested a window only for the block's own row,
so it failed until the table row's next repair, up to 16 s after the errors had ended. Such a table row is now verified first.

**Cost.** In an outage, the first read of a block that is really bad fails after 3.4 s, and no longer at once.

**Tests.** `BadBlockRequestTest.*` and `TableMediaErrorTest.FirstReadOfABadBlock*`. All four failed without the fix.
