# Open: random runs that fail with more than p faulty members

**Finder.** `ecvol-simulate`, run by a model. Of 6,078 new seeds, 8 failed. None showed a wrong answer, wrong parity or a crash before its violation, which ends a run before its read-back.

| Seeds | Violation | What the traces suggest |
|---|---|---|
| 501319, 501522, 520102, 520284 | A read gets `DATA_LOSS` later than the reply bound after transient media errors during a rebuild. | Whole rows become bad after the errors have ended, as rows without entries do. Whether the blocks return, or need `bad-block discard`, was not established. |
| 503081 | A read gets `DATA_LOSS` without any injected media error. | A held request counted as a media error. |
| 521727 | A request takes ten times the reply bound beside permanent media errors on more than p members. | Not traced. One row's media errors repeat throughout. |
| 521980 | The run does not end after such errors. | Not traced. The set is healthy, with four blocks of backlog and extents that are still being freed. |
| 522107 | The set does not become healthy after such errors. | A replacement needs `--accept-data-loss`, which the simulated operator never gives. |

The seeds from 520000 on ran with the fix of [discarded rows](discarded-row-stayed-without-redundancy.md), and the others before it. A change to the engine redraws the runs.

Of 1,501 further seeds at 46aba09, seven failed and were not traced. In 31000135, 31000537, 31000706, 31001139, 31001432 and 31001439, a block is bad although no member is lost. In 31001002, a spare stays unused.

**Failed attempt.** A directed test with 2 s of media errors in one member's checksum table during the rebuild of a 4+1 set left no bad block, with or without a cache and a restart.

**Test.** None.
