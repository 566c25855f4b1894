# Test data and disks that fail like real ones

## Problem

Release 2.0.0 passed its random runs and campaigns, and still returned stale ext4 blocks and lost intact data after 2 s of media errors.
The test data was random, so a CRC always told two versions apart. A media error was prompt and lasted until the next write.

## What each addition detects

The simulator's counts are from the engine of 2.0.0, with one addition at a time. It stops after about 20 failures. The check of the transient
errors then allowed only the reply bound for the recovery.

| Addition | Failing seeds |
|---|---|
| None | 0 of 200 |
| Blocks that contain their own CRC-32C | 21 of 150 |
| Transient media errors on more than p members | 21 of 109 |
| Sectors with EIO or a timeout | 5 of 200 |
| A slow drive with an unreadable range | 1 of 200 |

The last two are detected rarely, probably because the tenants of a small set soon overwrite a failing sector.

With all additions, each of four campaigns failed on 2.0.0: with 13 lost writes and 10 reads of foreign data, with a late reply, with 159 bad
blocks, and with a set that was not healthy after 120 s.

After the first fixes, the same faults found these:

- A takeover during transient errors left the catalog damaged until a restart (V9). The controller now ends its term when the catalog is readable
  again. Reloading it in place would have had to change the extent maps of open volumes.
- One EIO sector at the start of a journal segment disconnected its member for ever, because only reads of the stripe area were isolated.
- If the errors also covered the checksum table, rows lost the entries that made their loss reversible.

## Self-checking sectors at no cost

Each sector of the load generator is a fixed self-checking pattern XORed with words whose CRC is zero, which takes four `crc32` instructions.

| Version, ns for a block | Encode | Decode |
|---|---|---|
| With the former 64-bit hash in addition, at `-O3` | 108, against 98 before | 142, against 101 |
| With a hash that is derived from the header's CRC, at `-O2` (chosen) | 101, against 104 | 139, against 137 |

## The bound on the recovery

The first check demanded that every block is readable within P4's reply bound after the errors end. The engine misses that: it reads such rows
again with a backoff, and repairs them at the pacer's rate. A request for a bad block starts a new read of its row, but does not wait for it. The
check therefore allows the retry interval and one capped repair. Letting that request wait has not been tried.
