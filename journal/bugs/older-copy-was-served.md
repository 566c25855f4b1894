# An older copy of the set was served, and copies led to their originals

**Found by** an independent tester (a model) of the operator's procedures.

| Symptom | Cause | Fix |
|---|---|---|
| A snapshot of all disks from the last term was served as current. | `NAME.members.json` held only the term. | It holds the checkpoint's id, and is written every second and after the final checkpoint. |
| So was any older copy after an edit of `disks`. | The whole file then counted as missing. | Only its addresses do. |
| A standby forgot its term when another controller ran an older copy. | It adopted any running controller's term. | It follows only descendants of its checkpoint. |
| A controller of copies took the originals over when the copies were refreshed. | One change of both superblocks, with one nonce, counted as proof that two addresses are one disk. | The nonce must be the standby's own, or both must change five times in a row, less than a lease apart. |
| `ecvol check` passed an incomplete copy. | It read the missing members at their recorded addresses. | It follows addresses only if every listed member is at its recorded one. |

The first version of that proof also accepted the old nonce after a failed write, so a copy on a full file system led to the originals. An independent tester (a model) found that.
A failed write now proves nothing, and the next attempt uses another disk.

**What no controller can decide.** A copy of all disks has the same bytes as the set after a crash at that moment, so only state outside the disks can
show that it is older. A controller without the file therefore serves it, and so does one that crashed before its next write of the file. Closing that second would
put a write to the system disk before each acknowledgement. One original that returns to the address at which its copy has run, without serial numbers,
equals a member that was rolled back, and is rebuilt. A continuous mirror of a running set looks like another name of it.

**Cost.** One synchronous write of a small file each second, on a thread of its own. It is not measured.

**Tests.** `SetBindingTest.*` and `tests/e2e/test_members_file.py`.
