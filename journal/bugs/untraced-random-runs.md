# Open: five random runs that are not traced

**Finder.** `ecvol-simulate`, run by a model on 5a280d4. Five of 26,544 seeds from 75000000 failed. No cause was traced, and no fix was tried.

| Seed | Violation | Data |
|---|---|---|
| 75006952 | A4: two writes to one block of a replacement are outstanding, in the rebuild of a 4+1 set just after a power loss. The disk may apply them in either order. | Not read back |
| 75019958 | A task does not finish in 200 s. The set had listed blocks as lost, and was `healthy` again. | Not read back |
| 75025354 | The overwrite of a bad block fails with a timeout, while it waits for an earlier write to that block. | Unknown |
| 75022979 | P5: a spare is still unused 0.7 s after a disk has died. | Intact |
| 75003764 | P4: a reply is 0.019 s late. | Intact |

75006952 also fails at 45c8664 and passes at 894355b. That proves no regression, because a change redraws a run. bf29826, which writes to the dirty rows of a member with another disk, is the first suspect.

**Test.** `test_random_run_has_no_violation` is an expected failure for each seed. A seed that passes after a change shows no fix, so each cause still needs a directed test.
