# Freeing trimmed extents, and admitting trims

## Problem

A trim never lowered the allocation, so a rebuild read extents that held only zeros. Trims also have no payload, so they passed the
memory budget: each one listed 8,192 blocks at once, and a write timed out unless its own volume had committed recently.

## Freeing

| Option | Assessment |
|---|---|
| Unmap in the catalog at once, and zero later as after a deletion | No zero records. But a trim of 32 MiB has partial extents at its ends, which go to another journal, so it would not be atomic. A full set would also make the volume's next write wait for the zeroing. |
| Journal the zeros, then free as after a deletion | Atomic. It zeroes every row twice, and has the same wait. |
| **Journal the zeros, and free when their records are trimmed** | Atomic, and nothing is zeroed twice. The extent goes from allocated to free in one commit, so reservations hold. The first trim of a range still costs a destage. |

Coverage is accumulated over requests, because ext4 trims each 128 MiB block group by itself and an extent of a large set has 80 MiB.

A read can hold an address while its extent is freed and given to another volume. Waiting for such reads would block the volume's writes
behind a slow disk, so the read checks afterwards and repeats itself.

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
