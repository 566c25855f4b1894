# The claim of a send

**Problem.** A send was an ordinary NBD client with a note of its progress. Independent tests showed that it overwrote a guest, that its half-written target was served and sent on, and that its writes made backups expire.
Each time, the target's controller did not know that a send was in progress.

Options without a number were rejected by reasoning.

## Who may write

| Option | Result |
|---|---|
| Keep the note, and let the sender compare more | A crashed sender compares nothing, so the partial volume is still served. |
| Let any write end the claim at any time | The writer would get a mix of two days, which is a wrong answer by itself. |
| A stored attachment | The agent takes no label, and an attachment excludes no reader and no snapshot. |
| **A token and a stage in the volume's attributes** | Chosen. Another write ends a claim that has changed nothing. From the first write of the copy, only the token opens the volume. |

The token travels as `NAME@IDENTITY/:send@TOKEN`. An agent forwards every name with a slash without an attachment, so it needed no change. A later send replaces the token, and its handshake waits for the earlier one's writes.

The check of the target runs under the claim, in the stage `checking`. Without that stage, a killed restore would leave a production volume closed that it had not touched.

## What has changed in the target

A temporary snapshot used to answer that. It took an extent, left a hidden log, and would now reserve the volume's size. The send's export has the dirty bitmaps of the present content instead.
`send.incomplete` remains only so that a crash leaves no snapshot with the final name and without its origin.

## Space

| Option | Result |
|---|---|
| Reserve for a backup what an ordinary snapshot reserves | A vault could be only half full. |
| Always count the differing blocks first | The source is read three times. |
| **Reserve all candidates, and count only if they do not fit** | Chosen. The count stores its progress, so a `--timeout` cannot keep it from ending. |

The attribute `received` says that only sends write the volume, so its snapshots need no more. It is erased before a client's first write, and not at the open: NBD has no read-only open, and `qemu-img info` must not turn a backup's volume into an ordinary one.
Making such a volume read-only was rejected, because guests have been moved by a backup.

That first write takes the ordinary reservation, or fails. A restored volume must not fail it, so there the restored snapshot becomes a bookmark. Doing that at the end of the restore was rejected:
a manual chain of sends to a second site looks the same, and would have been left without snapshots.

Marking every target as received was a wrong guess: it [took the reservation of a live volume](bugs/restore-leaves-a-volume-unwritable.md). A target that clients write now stays an ordinary volume.

## Sends that 5.0.0 has interrupted

Their note may be stale, because a rollback kept it. Such a volume is closed unless a guest is attached, and its send continues only if each changed block equals the base or the interrupted snapshot. The copy then writes only what is missing.
