# Damage and residue in the journal region

## Problems

1. After a volume was deleted and its extents were zeroed, its blocks were still in trimmed segments: 3,242 of them after 8 MiB of
   writes on a 4+2 set, with one member absent and a crash. A former user's content stayed in the region too.
2. Recovery counted a member as unable to show its fragments after any media error. Three unreadable first blocks of unused
   segments stopped a cleanly stopped 10+2 set for good.
3. A corrupt header ended its chain silently, so one block cost the member's share of up to 4 MiB of records.
4. The scan queued one read for each segment, 512 of them, and a drive that serves 200 reads/s timed out behind them.

## Whether an unreadable block is in use

Three unreadable first blocks may be the three mirrors of an acknowledged record, so recovery needs a second source. None of the
rejected options was built.

| Option | Verdict |
|---|---|
| Skip the scan after a clean stop | Done, but it does not help after a crash |
| The checkpoint lists the segments that may be in use | A burst would wait for a checkpoint, and the listed free segments stay ambiguous |
| A marker block before each segment's first fragment | A segment loses a block. On small disks a part of a large request then takes up to a third more space than layouts of version 1 reserve. Adjacent blocks also fail together. |
| **A table with a copy of each first header, in the last segments** | Chosen. It costs one block write for each segment that is opened, and 1 of 512 segments. It also covers a lost first write. |

One block for each stream and member stays ambiguous: the one where the next fragment would go. Removing that would take a second
header block in every fragment. Recovery now asks a narrower question, for each journal: can more than p members hide the first
record that it did not find? Each header lists the sequences of the fragments before it, so a gap in the middle of a chain is
bounded. If the answer is yes, the operator decides with `ecvol recover --accept-data-loss`.

Behind an invalid header the scan looks at 129 more blocks, which it must also do at the true end of every chain. Reading to the end
of the segment would cost up to 4 MiB for each of 34 journals on each member.

A crash also leaves torn fragments, so recovery counts damage against a disk only if a later fragment of the same chain is the only
one with its index of a committed record. The scrub knows what this term wrote, and counts every difference.

## Erasure

| Option | Verdict |
|---|---|
| Zero each segment when it is trimmed, or after some seconds | It doubles the journal's writes on a drive that does not deallocate, whether or not anything is deleted |
| Zero everything at each start, to cover crashes and absent members | 2 GiB for each member and failover |
| Take a zero first block as the sign of a clean segment | Wrong: after a crash a later write of the chain may have landed without the first |
| **Zero after extents are freed, and record the finished disks by UUID in the checkpoint** | Chosen. A replacement and a set of version 1 count as unfinished without further code. |

Freeing does not wait for the erasure, because a new volume would then wait for a slow drive.

## The scan's queue

A fixed depth suits either a slow drive or a long network. The scan sizes each batch from the time between the first and the last
answer of the previous one, which shows the drive's throughput and not the round trip.
