# When a media error counts as repaired

A slow member's eviction [lost blocks](bugs/slow-member-is-left-out-of-damaged-rows.md) of rows whose unreadable sectors had been rewritten without success.

| Option | Result |
|---|---|
| Never evict a member if that leaves no redundancy | Three tests of 2+1 sets failed: writes missed the reply bound beside one slow disk, and a disk that never answers a home write held the journal for good. It would not cover a disk that is absent for a moment either. |
| Read the block back in its repair window, and keep the mark if that fails | Not built. A hung read would hold the window's fence at each retry, and a tenant's write removes the mark anyway. |
| A list of blocks that no read has returned since their media error, and a task that reads them back | Chosen. It needs no fence, and covers repairs and tenants' writes alike. |

What went wrong on the way:

- One read for each block kept a scrub waiting beyond its test's timeout, with 1,024 repaired blocks on a disk that takes 40 ms. A read now has up to 64 blocks, and is split after an error.
- Holding the writes of the checksum table's rows stopped the journal of a 2+1 set with a dead member (`TableMediaErrorTest.DiskFailureDuringAWriteToAnUnreadableRowFailsNoWrite`). A new write of such a row now takes it off the list.
- The reads of an evicted disk's rows could deadlock. With two silent members, the other journals filled, a destage held its rows while its intent waited for a segment, and the window waited for those rows.
  A model met that while it wrote another test; 5 of 40 seeds never answered a write again. The omission now proceeds once its first item has waited for `absence_timeout`, and rows that nothing has read are then exposed as in 5.0.0.
  Deleting the reads would expose them in every eviction, and a window that needs no fence was not tried. `EvictionVerificationTest` shows the deadlock.

A checkpoint stores only the first 16 defective rows of each disk, because a new mark would need a feature flag in every set that has had a media error.

## An eviction

That list left two faults: [sectors that no read had found](bugs/restart-forgets-unreadable-sectors.md) still lost their writes, and [one known sector on each of p members](bugs/defects-of-p-members-keep-a-slow-member.md) kept a slow member.

| Option | Result |
|---|---|
| Store the whole list | Not built. It does nothing for a sector that no read has found. |
| Read each new block back, and keep its intent until then | Not built. The omission of a parity precedes the write, so a failed read-back would need a new kind of held row. |
| Read the row from the other disks before the omission | Chosen. A sector that stays unreadable is unreadable before the write too. The read needs no fence, and its errors use the existing hold. |
| The same for every absent member | Not built. A set with p dead disks would read k more blocks for each row that it writes, and such a member is a real loss. |

## Which members get the read

Only evicted members had it, so [a takeover](bugs/takeover-omits-writes-to-a-slow-member.md) and `disk offline` still lost writes.

| Option | Result |
|---|---|
| Mark a member as evicted from a takeover until its first attempt fails | Built and dropped before a run. It misses a handshake that times out behind the disk's queue, a journal scan that is cut off, and an offline member. |
| Every member without a session, until its disk cannot be opened or is unusable | Chosen. No path that ends a session has to remember it. A hung drive on a live server cannot be told from a slow one, and gets the read until it is replaced. |

The cost arises only without redundancy, at the first write to each row. These are 4 KiB random writes to 8 GiB for 10 s, alternating on a loaded machine, so only the reads compare well:

| Set | Blocks read for each write, before and after | Writes/s before | After |
|---|---|---|---|
| 3+1, one offline | 2.1 and 3.3; 2.0 and 3.4 | 41,700; 50,200 | 40,200; 39,800 |
| 10+2, one dead and one hung | 5.1 and 6.9; 4.9 and 6.9 | 33,200; 41,900 | 28,500; 32,700 |
| 10+2, one dead and one paused | 4.9 and 5.4 | 46,100 | 35,800 |

No write took over 28 ms.
