# Freeing trimmed extents, and admitting trims

## Problem

A trim never lowered the allocation, so a rebuild read extents that held only zeros. Trims also have no payload, so they passed the
memory budget: each one listed 8,192 blocks at once, and a write timed out unless its own volume had committed recently.

## Freeing in release 2.0.0

| Option | Assessment |
|---|---|
| Unmap in the catalog at once, and zero later as after a deletion | No zero records. But a trim of 32 MiB has partial extents at its ends, which go to another journal, so it would not be atomic. A full set would also make the volume's next write wait for the zeroing. |
| Journal the zeros, then free as after a deletion | Atomic. It zeroes every row twice, and has the same wait. |
| **Journal the zeros, and free when their records are trimmed** | Atomic, and nothing is zeroed twice. The extent goes from allocated to free in one commit, so reservations hold. The first trim of a range still costs a destage. |

Coverage is accumulated over requests, because ext4 trims each 128 MiB block group by itself and an extent of a large set has 80 MiB.

A read can hold an address while its extent is freed and given to another volume. Waiting for such reads would block the volume's writes
behind a slow disk, so the read checks afterwards and repeats itself.

## Freeing in release 3.0.0

That choice had three faults. The destage wrote the zeros in runs of at most a strip, which the local driver writes as data, so the drives deallocated
almost nothing. Every block passed through the cache. And small trims were forgotten beyond 16 ranges in an extent, beyond 256 extents, and at a restart.

Extents are now unmapped in the catalog and freed as after a deletion. The first table rejected that for two reasons. The wait on a full set remains, and lasts
until the lane's tail has moved and one zeroing has ended. For atomicity the options were:

| Option | Assessment |
|---|---|
| Let trims be atomic per block | It weakens P2, which the checkers hold trims to. |
| Unmap only if the request has no partial extent, or exceeds 32 MiB | With k = 10 an extent is no power of two, so hardly any trim of 32 MiB qualifies. |
| A range of zeros as one entry of the cache | It changes the cache, the intents and the replay, which every write uses. |
| **Commit the trim's range in the catalog first** | Three catalog commits for each trim, and no change in the lanes. The range is stored as an attribute, and trimmed extents get the owner that already meant "being freed". |

The zeroing changes no block versions, so a read that overlapped it would report a checksum error against a healthy disk. It therefore waits for
the volume's earlier reads, which replaces their repetition.

To find an extent that small trims have emptied, a bitmap takes 2.5 KiB for each extent of 80 MiB and knows nothing after a restart. The checksum table has
the entry 0 for zero blocks, but only after their destage and only in converted rows. So the volume reads the blocks that it does not know to be zero. It stops at the first
data, and reads again only after a trim has touched that block.

A deleted volume's extents used to wait together for a row that could not be destaged. Freeing them one by one is not enough, because a volume
can reserve the last one. That row is overwritten whole with zeros instead, whose destage needs no old block. Only an undetermined row then keeps its
extent, and a first write that finds no other extent fails.

## Admission

On real processes (10+2, disks in /dev/shm, 5 CPUs of a busy machine, one run each), 300 volumes sent 16 trims of 32 MiB each:

| | Failed trims | Time | A light tenant's write p99 and maximum | Controller's peak memory | Allocated afterwards |
|---|---|---|---|---|---|
| 1.0.0 | 4,547 of 4,800 | 11.7 s | 674 ms, 1,222 ms | 825 MiB | 150 GiB |
| Now | 0 | 47.9 s | 9 ms, 45 ms | 238 MiB | 2.5 MiB |

The simulated test has 32 volumes with two trims each, a destage that takes several I/O timeouts (450 ms), and a light tenant.

| Rule | The light tenant's slowest write |
|---|---|
| One trim for each lane at a time, which waits up to a sixteenth of the timeout while a third of the dirty budget is in use | 310 ms: the limit expired before one trim was destaged, so trims filled the budget |
| Count the zeros that are not destaged, and admit below a quarter of the budget or near the request's deadline | 299 ms: a request that had queued for long was always near its deadline |
| The same, but admit early only if no write at all has committed for a quarter of the timeout | Below the test's bound of 225 ms |

## The rate of all trims

300 volumes of a 10+2 set with 40,000 requests/s each got one trim of 128 MiB that covers no extent. The disk servers had the `nvme` profile, and everything ran on 12 CPUs of a shared machine.

| | The trims | The tenants' slowest request |
|---|---|---|
| Before | 19.0 to 33.3 s | 68 ms |
| Now | Up to 8.1 s, with a median of 7.3 s | 31 ms |

| Option | Assessment |
|---|---|
| Reply when the catalog has committed the trim | A volume stores one trim, so the guest's next one would wait just as long. |
| Serve the trims in arrival order | It halves the mean, and leaves the maximum. |
| Skip blocks whose checksum entry is 0 | Not built. It helps only ranges that are zero already, and a trim would no longer heal unreadable rows that nobody has noticed. |
| A larger budget for zeros | It takes the budget from writes, and makes the pacer see a destage that is behind. |
| **Destage the zeros at once** | The destage delay exists so that writes to a row merge, and a large trim has whole rows already. |

What remains is the work for each block in the cache, the overlay and the checksum log. With a load average above 110 on the machine's 32 CPUs, which also starved the tenants, the last trim took 41 and 71 s, and over 135 s before.
