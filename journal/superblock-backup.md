# Surviving the first MiB

**Problem.** Both superblock slots and the start of the state log lay in the first 32 KiB and after. A restored partition table destroyed
them on every disk at once, and its second copy overwrote the same last rows on every disk.

| Option | Verdict |
|---|---|
| Start everything at 1 MiB | Existing sets gain nothing, and one corrupt slot still takes a disk back by one write. |
| A backup at the end of the disk | Partition tables write there too, and existing sets have no room. |
| A backup that is written now and then | The journal segments that an old checkpoint needs have been reused, so it cannot be recovered from. |
| Write only at 1 MiB, and keep a label at 0 | Half the writes, but a corrupt slot can make a member look like an older copy, which costs a full rebuild. |
| Write each superblock to both places | **Chosen.** The first half of the log gives up its first MiB, so existing sets keep their layout. |

The backup overwrites a long log in the first half, so a disk gains it only after a superblock that refers to the second half is durable.

The cost is one more block for each checkpoint and disk, 2.5 MB/s on 12 disks at 50 checkpoints a second. That was expected to be
negligible, and failed two pacer tests: on a simulated link of 6 MB/s the rebuild fell to 0.66 of the link's rate, with a limit of 0.7.
Checkpoints that only record progress are now at least three times their own duration apart.

A slot that a power loss has torn cannot be told from a corrupt one. An invalid slot is therefore counted against its disk only after a clean
stop, if both slots of a pair are invalid, or in a scrub, which knows what was written. Health warns from ten counts on.

Reading every copy of a short log during the takeover counted all damage at once, and made the takeover wait for one more round trip of the slowest
disk. Each session now checks its own disk's copy afterwards.
