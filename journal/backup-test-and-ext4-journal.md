# A file that seemed to be missing from a backup

## The problem

In 1 of 7 runs of `test_guest_keeps_its_data`, `debugfs -R 'cat /markers'` printed nothing for a backup that had started after the guest's `sync`.
Either the volume had lost a flushed write, or the check was wrong. debugfs had not printed "File not found", so the directory entry existed.

## The cause

`sync` commits the ext4 journal and then writes the dirty metadata blocks in place. It skips a block that a newer transaction has already taken.
The guest's load keeps changing the times of `/probe`, whose inode shares a block with that of `/markers`. The inode is then only in the journal, which debugfs does not replay.

A guest that called `utime` on `/probe` in a loop forced that state. Of eight backups, the last three were examined, and all showed the same:

| Step | Result |
|---|---|
| `debugfs cat` | No output and no error, as in the failed run |
| `debugfs stat` and `imap` | The marker's inode is all zeros, and is in block 1141 with the inode of `/probe`. |
| `debugfs logdump -b 1141`, on the last image | The journal holds that block. |
| `e2fsck -E journal_only`, then `debugfs cat` | `saved` |
| `e2fsck -fn` after the replay | Exit status 0 |

No write was lost. The image of the failed run had been deleted, so the evidence for that run is the identical symptom.

## The change

The test replays the journal as a mount would, requires a clean `e2fsck -fn`, and compares the whole content.
It first copies the partition to a file, because e2fsck 1.47 forgets `?offset=` when it reopens the image after the replay.
