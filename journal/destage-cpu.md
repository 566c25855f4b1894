# The destage's CPU time for each write

## Problem

At the real size the destage took 7.2 of the controller's 10 background cores when healthy, and 9.1 at the start of a rebuild. On slower hosts it fell behind, and the pacer gave up the rebuild.

## Method

```
ecvol-bench real-size --local-drives --distributions uniform --store-size 768MiB --skip-read-back --phases healthy:8s,rebuilding:8s
```

Each figure is from one timer profile of 3 s: the samples of the destage and rebuild threads, over the rows that were destaged. The machines have no performance counters, so a cache miss
shows only as a slow load. The hosts withheld up to 0.9 CPUs, and **no run was repeated**. The checksum cache was nearly empty, as it is in the first minutes of a controller.

## Where the time goes

µs for each write of the healthy set:

| Part | Count for one write | Zen 3: 84a2f427 | Without copies | Emerald Rapids: without copies | With all changes | Limit |
|---|---|---|---|---|---|---|
| The bed's block layer | 3 reads, 3 writes, 1 table read; 0.15 for the merge and the intents | 15.8 | 15.8 | 14.7 | 14.5 | 13.5 with a full cache |
| Copies | 7.6 in the driver, now none; 2 of the old parity, which take its cache misses | 8.2 | 1.0 | 1.0 | 0.9 | 0.2 |
| Hashes, CRCs and parity | 5 cold blocks, 3 hashes, 1.6 CRCs | 3.7 | 4.1 | 4.4 | 3.6 | 2.9 |
| Sleeping, submitting, flushes | | 2.8 | 3.2 | 1.9 | 2.0 | 0.7 in a busy thread |
| Checksum table | About 8 dependent cache misses | 2.7 | 2.7 | 1.9 | 1.6 | |
| Filling its cache | 0.4 blocks, in the first minutes | | 0.1 | 1.8 | 0.3 | |
| Reader, overlay, home writers, driver, allocation | | 14.6 | 13.0 | 11.7 | 9.9 | |
| **Total** | | **47.8** | **39.9** | **37.4** | **32.8** | About 19 |

The limit of the arithmetic is a microbenchmark of cold blocks, each of which takes 0.55 µs to load. The Zen 3 host faulted memory in so slowly that its cache hardly filled.

## Each change

| Change | Gain |
|---|---|
| The driver transfers `Block`s directly, and keeps references to them if the drive hangs | 7.9 µs when healthy, and 10 µs beside the windows in a rebuild. Its first 8 s went from 0.14 GB/s at a write p99 of 14 ms to 0.46 at 4.4. |
| A region's changes are in eight maps, so filling one cached block scans one or two of them | 1.4 µs while the cache fills. With disks of 960 GB that scan had been 14% of the destage. |
| The delta uses wider vectors, and the tenant's block is prefetched | 0.6 µs in the microbenchmark, and 0.5 in the profile. That was with AVX-512 through `target_clones`, which crashes under ThreadSanitizer; it now uses AVX2. |
| The block pool prefetches its next reference count | 0.4 µs, by the profile's functions |
| Three stages of prefetches for the table, also before a publication | 0.3 µs, likewise |
| A filter in each bucket of the overlay | 0.1 µs. In an overload, walking the buckets' lists had been 2 to 5%. |
| A driver slot takes a buffer only if it needs one; the test for an empty mark set is inline | 0.3 µs, likewise |

The last six ran only together, and save 4.6 µs. Without the bed's share, the destage went from 32 to 24 µs on Zen 3 with the first change, and from 22.7 to 18.3 on Emerald Rapids with the others. **It was not halved.**

`sustained` on local drives of 2 GiB rose from 298,000 to 380,000 writes/s, and the stand-in reached 436,000; the target is 450,000. At the real size, Emerald Rapids took 300,000 writes/s and 100,000 reads/s for 14 s, at a write p99 of 2.4 to 3.3 ms.

**The bed overstates the first gain.** A `Block` is in no registered buffer, so the kernel pins its page for each command, and the emulator charges nothing for that. [An earlier profile](hung-drives.md#the-cost) on loop devices
puts it at 0.35 µs for each command, or 2.5 µs for each write (computed). Registering the pool was not built: with the checksum cache it has 16,000 chunks, and each of 18 rings would need them all.
Direct I/O into private memory is unsafe across `fork()`, which the controller never calls.

## The stand-in's packets

Thousands a second under the healthy main load, from the sockets' counters:

| Connections | With data | Only acknowledging | Least for this design |
|---|---|---|---|
| Tenants | 388 | 57 | 400 |
| Journal and tenants' reads | 280 | 17 | 100 for the reads, and 8 for each record |
| Destage | 126 | 38 | 54 for its 3.5 GB/s |

**They did not fall.** The destage has 18% of them. Its threads take 6.0 µs for each write to send, 2.8 to receive and 2.4 to copy out of the receive buffer.

## What failed

| Attempt | Result |
|---|---|
| Batches of 256 rows for 96 | 32.6 µs for 32.8. On the stand-in, 151,000 packets/s for 165,000, and the same time in `sendmsg`. The wrong guess was that the 24 messages and 250 allocations of a batch cost 4 µs for each row. |
| Huge pages for the whole heap | 39.1 µs for 39.9, and up to 2 GiB more memory |
| One kernel for the delta and both parities | 1.7 µs for 1.9 in the microbenchmark, and only with GFNI. Not built. |
| Table reads in the same loop iteration as the rows' reads, which saves a `nbd://` batch 12 messages | Written, but neither measured nor kept |
| Prefetching whole blocks, or between the steps of a row | No gain over 1 KiB of each |

## The second round, for 6.0.0

```
ecvol-bench real-size --local-drives --distributions uniform --block-stride 128 --store-size 768MiB \
    --skip-read-back --phases healthy:8s --set engine.checksum_cache_size=1GiB
```

Each column is one timer profile of 4 s at 150,000 writes/s, on Emerald Rapids without steal. Nearly every write read a table block. On a busy machine, 5.0.0 had the same functions at about the same cost as c84865ff, so the fixes between them added none that shows.

| µs for each write | c84865ff, two runs | 026be165 without the allocation cache, two runs | With that cache and half the flushes | fc644a57 | Limit |
|---|---|---|---|---|---|
| Submitting 7.1 commands to the bed | 16.7, 16.9 | 16.5 | 16.5 | 16.6 | 14.2 |
| Everything else | 18.0, 20.1 | 16.1 | 14.5 | 14.2 | About 5 |
| **Total** | **34.7, 37.0** | **32.6, 32.4** | **31.0** | **30.8** | About 19 |
| CPUs of the destage and rebuild threads | 5.0, 5.3 | 4.7, 4.8 | 4.6 | 4.4 | |
| CPUs of the drives' helpers | 0.15 | 0.17 | 0.09 | 0.09 | |

**The rest fell by a quarter, and was not halved.** It now has 3.7 µs for five cold blocks, 2.7 for sleeping and waking, which the profiler inflates, and about 8 of bookkeeping, of which no function has more than 0.3.
The first 8 s of a rebuild took 6.6 of those CPUs for 1.25 GB/s in one run, against 7.3 and 7.2 for 1.16 and 1.14. A third of the ten CPUs was idle then, so on this processor they did not limit the rate. Zen 3 was not available.

The gains below are by the profiles' functions. Those under 0.5 µs are within the difference between two runs of the whole.

| Change | Gain, µs |
|---|---|
| `vzeroupper` after ISA-L and xxHash, which return without it. A warm block's hash took 303 ns for 100, its CRC 237 for 60, and a test for zeros 162 for 6. It showed as a slow `pxor` in the callers. | About 1, and more in the other threads. AMD's processors probably gain nothing. |
| The new block is hashed during the read-modify-write. The journal hashes no block that it slices, so the publication loaded those again. | 0.4 |
| A batch's parts share one array and one owner, and a round reuses its memory | 0.7 |
| `emplace_back()` for `push_back({...})`, whose copy waits for all earlier stores | 0.2 |
| A counter of a drive's accesses for each connection | 0.2, and it had cost the foreground 0.6 |
| A summary of the marks that any member has | 0.3 |
| A region's changes in `EntryMap`, prefetches in a `PrefetchList`, and huge pages for the buckets and regions | 0.5 together |
| The cache of allocations | 0.4 |
| A busy home writer flushes every 10 ms for 5. A write then settles about 5 ms later. | 0.4 in the helpers, and 0.2 |
| The overlay's bucket depends on the row's high bits too. The load's stride had used a sixteenth of the buckets. | 0.4 in an overload |

| What failed | Result |
|---|---|
| The guess that the table's locks kept its prefetches from overlapping | Without them, prefetching an entry took 0.33 µs for 0.40. In a microbenchmark, 96 random lines of 512 MiB took 92 ns each in a tight loop, 94 with an atomic operation after each, and 148 with 200 instructions between them. In huge pages they took 46, 45 and 71. |
| Prefetching the next row's blocks in four or eight interleaved streams, or into the second-level cache | 0.45 to 0.59 µs for each cold block, against 0.50. One core gets about 10 GB/s however it asks. |
| The same between the sectors of a parity update | 1.52 µs for 1.77 in the microbenchmark. Not built. |
| One message for each writer thread, in place of one for each member | It changed the simulator's schedule, and each of two variants then failed one or two directed tests of pacing and eviction, one by 0.5%. Their causes were not traced. The gain would have been about 0.2 µs (computed), so it was dropped. |

No command was saved. Three reads could be omitted for some blocks: the table block if the entry is among the region's changes, the old block if its entry is that of zeros, and the parities of a row of zeros.
The bed's stride makes these cases far more frequent than they are in a full set, so it could not have measured them fairly. Caching 16 bits of each entry would double the cache's hits, but would pass one corrupt block of 65,536.
Of the 5.35 bytes that are written for each tenant byte here, 3 are the home writes and about 0.4 the merge (computed). Nearly all others are the data journal's.

## What stands in the way

- **The merge can fall behind in an overload, and the cause is unknown.** It needs about 1.7 regions for 1,000 writes, and reached 1.07 and 0.80 at 84a2f427 while other processes shared the CPUs.
  The guess was that its rows wait behind tenants' home writes. With 400,000 writes/s offered for 14 s, it reached 1.63, and 1.68 when the table's rows overtook that queue (one run each, with 5.5 and 1.1 CPUs of steal).
  So that overload did not starve it, and the overtaking is not merged. Two simulator tests also failed with it.
  A second attempt, on top of [the even rounds](home-write-rounds.md), failed its own test and one of hung sectors, and was dropped unmeasured.
- **Commands are 44% of the rest**, and an update in place needs six. The seventh, the table read, costs about 5 µs with its CRC and its reader. The default cache avoids 42% of them once it is full, and half of the memory would avoid 84%.
  Checking the old block only at the merge would avoid them all, but a corrupt block would spoil both parities for up to seven minutes, against P6.
- The 8 µs of bookkeeping are cache misses in about 40 functions. A batch passes 2 MB of blocks through the processor's cache between two uses of its own structures.
- Rounds of 8 home writes for 32 would save a tenant's write about 15 µs, for about 2 µs of CPU time (computed). Not built.
