# Snapshots as undo logs that the write itself fills

**Problem.** Every peer has snapshots, and a backup of ecvol needed a running QEMU. A snapshot may never fail or lose a live write, and a set without one had to stay as fast.

## Where the old content goes

Only the last option was built. The first was rejected by a cost model, and the second by reading the code.

| Option | Why not |
|---|---|
| A sparse layer for each snapshot, like a clone | Uniform writes allocate 99% of its extents in 30 s, so each snapshot would cost its volume's size. |
| A *saver* between the journal and the destage | No acknowledgement would wait for it. But the destage of a row would wait for journal space for its copies, while that row holds the journal's tail. That needs lanes of their own, new floors of the journal's space, a recovery that loads the catalog before any destage, and a cut through the cache. |
| **The write reads the old block, and queues a copy and a key ahead of itself** | Chosen. One journal orders both, so the journal, the destage and the recovery are unchanged. The write path has one branch. |

The price is latency and one key block in the journal for each first write, which a saver would share among about 50.
The saver's prototype (60% more CPU time for a first write, on two CPUs) was not repeated on the main job: its patch no longer applied, and the chosen design ran first.

## Decisions

- **One log for each snapshot,** instead of positions in one log for each volume. Deleting the oldest removes an owner of extents, which the catalog already survives at any crash. It costs at least one extent for each snapshot.
- **Keys and copies share an extent,** from its two ends, so no second log can run out. Keys are not stored twice: their rows are protected like any other.
- **A copy is what the tenant would read,** with the template and the markers resolved. So a flattening saves nothing, and no snapshot pins a template.
- **Snapshots are fields of the volume's entry.** A table of their own could be lost while the entry is intact, and writes would then go on without keys.
- **Only a write that lacks an extent expires a snapshot.** The allocation ahead never does, or a snapshot could expire within its reserve. That write waits for the zeroing of the freed extents.
- **An unreadable old block becomes a lost key.** The saver could have kept both versions until the row returns. Here the choice is between the write and the snapshot's block, and the write wins, except in an outage.
- **An accepted loss expires snapshots through the checkpoint,** because the tails pass the lost record before the catalog can change. At first any loss expired all snapshots. Now the checkpoint names the lanes.

## Measurements

Each column is one run of `ecvol-bench run --local-drives --scenarios snapshots --distributions uniform --runs 1 --skip-read-back`, with 3 or 4 s of healthy load and 2 to 6 s of rebuilds, on a quiet 32-vCPU machine.
The volumes hold 13 GB, so about 90% of the writes are first writes in the healthy phase, and fewer during the rebuilds. Each pair is without snapshots / just after a snapshot of all 300 volumes.

| | Run 1 | Run 2, with `perf` | Run 3 | Variant 1 | Variant 2 |
|---|---|---|---|---|---|
| Rebuild, GB/s | 1.46 / 1.13 | 1.46 / 1.21 | 1.49 / 1.13 | 1.54 / 1.27 | 1.32 / 1.24 |
| Write p99 during it, ms | 1.34 / 2.69 | 1.11 / 4.13 | 1.02 / 2.82 | 1.08 / 1.80 | 1.03 / 2.75 |
| Healthy write p99, ms | 0.67 / 2.49 | 0.62 / 3.54 | 1.02 / 1.77 | 0.67 / 1.64 | 0.71 / 3.08 |
| Write amplification with snapshots | 8.76 | not noted | 8.83 | 8.73 | 8.72 |

Every run carried 150,000 writes/s. The rebuild meets its target of 0.7 times the rate. **The write p99 misses its target of 1.2 times.**

- The variant left the saves out of the count that ends a record at five blocks. The guess was that records of two writes cost much. It saved 1% of the amplification, and its p99 is within the noise, so it was dropped.
- In the profile of run 2, no function of the undo log reaches 0.3% of the samples. The foreground threads mostly poll.
- The tenants' read p99 is 1 to 2.3 ms in the healthy phase, and a first write contains such a read. So the extra disk traffic costs more than the serial read alone. It was not determined where those reads queue.
- A p99 of 1.2 times needs an acknowledgement that waits for no read, which is the saver. The journal's key block for each write could go too, if a record's descriptor could carry a key.

A later run of version 5.0.0, before the home writes went in even rounds, had `--healthy 3s --cycles 2s` and a timer profile:

| | Without snapshots | With them |
|---|---|---|
| Rebuild, GB/s | 1.75 | 1.82 |
| Write p99 during it, ms | 0.97 | 1.54 |
| Healthy write p99, ms | 0.57 | 1.31 |
| Healthy read p99, ms | Not printed | 0.72 |

The healthy p99 is now the sum of a plain write's and a read's. The undo log's functions have 2% of the foreground threads' samples, and those threads still poll for about 30% of their time.
So less CPU time cannot reach 1.2 times, and the write path was left as it is. The saver remains the only known way.

At the real size (sparse 10+2 × 7.68 TB, 300 empty volumes of 200 GB, no tenant load, a machine load of 50), three runs of the commands took 0.08 to 0.09 s for `create --all`, 0.03 to 0.04 s for one volume,
and 0.04 to 0.05 s for the group's deletion. The length of a group's hold, the load of a large index and a set without snapshots against the commit before them were not timed.

## Where the time of a first write goes

**Both targets are still missed on Zen 5, and that of twice the p99 on Zen 3.** The first writes saturate the foreground threads, and then every stage waits for their loops.

Uncommitted switches ran the variants in turn on one set of `--scenarios snapshots --local-drives`, uniform, with disks of 4 GiB: a new snapshot, 2 s of healthy load and 2 s of rebuilds each. So short a rebuild is slower than the headline's.
The table has medians of six rounds on Zen 3, whose host withheld up to 0.07 CPUs. Such hosts report only "AMD EPYC", and are named by their speed. The last two variants break the snapshots, and only bound a gain.

| Variant | Rebuild, GB/s | Write p99, ms: healthy; rebuilding | The old block; the commit: p50, µs | Busy foreground threads, of 8 |
|---|---|---|---|---|
| No snapshot | 1.16 | 0.62; 1.1 | 0; 270 | 6.3 |
| Snapshots | 0.63 | 3.8; 10.0 | 820; 1,050 | 7.8 |
| Saves do not count towards a record's five blocks | 0.59 | 4.5; 11.9 | 990; 1,290 | 7.8 |
| That, and higher levels for a destage that is behind or overloaded | 0.60 | 5.6; 13.9 | 1,110; 1,500 | 7.9 |
| No key block in the journal | 0.67 | 2.9; 8.7 | 650; 810 | 7.8 |
| No read of the old block | 0.62 | 1.4; 2.1 | 0; 370 | 7.7 |

**The limit.** Without snapshots, Zen 3 leaves 1.7 threads, or 11 µs for each write. On Zen 5, which is not saturated, a first write adds 15 µs (4.3 to 6.6 threads), and Zen 3 needs 1.5 times as long for the same work.
Even without its read, a first write takes all of that time. In the profile's difference, most of the project's functions have 0.1 to 0.7 µs each, and the allocation of frames and the parity about 1 µs each.
With spare threads, a first write is a read and then a commit, which both queue behind windows: 1.08 + 1.28 ms at the p99 on Zen 5, or 2.2 times a plain write. The pacer holds the rebuild back for that latency. So twice the p99 needs the saver on both.

**The change:** a lane with over 16 requests in progress reads its old blocks on the rebuild threads, as it already did with surplus reads. A single block is also read directly into its copy. These are six further rounds on Zen 3, with 0.02 to 0.57 CPUs withheld.

| Variant | Write p99 in a rebuild, ms: median; range | Healthy | Rebuild, GB/s |
|---|---|---|---|
| No snapshot | 1.2; 0.9 to 2.2 | 0.59 | 1.06 |
| Before | 22.5; 11.5 to 115 | 6.0 | 0.66 |
| Only the direct read | 21.2; 13.4 to 51 | 7.3 | 0.63 |
| That, and always on the rebuild threads | 7.7; 5.2 to 14.2 | 5.2 | 0.76 |
| From 9 requests on | 10.1; 5.1 to 14.7 | 6.0 | 0.63 |
| **From 17 on** | **7.0; 5.4 to 12.9** | 5.0 | 0.82 |

On Zen 5 it gains nothing: 2.4 and 3.4 ms at 1.23 and 1.14 GB/s, against 2.0 and 2.6 at 0.98 and 1.32 before, and 1.1 at 2.2 without snapshots. The first runs of that series were disturbed: 2.2 ms without snapshots, and 31 before the change.
Disks on a network were not measured, and keep their reads on the foreground threads. The old blocks of partial writes move too, which was not measured.

| Not kept; four rounds with 0.4 to 1.2 CPUs withheld | Write p99 in a rebuild, ms |
|---|---|
| The code before; with the change's "always" | 19 to 197; 6.3 to 11.3 |
| The old block by reference | 12 to 872 |
| That, and one read for a lane's first writes of an iteration | 7.1 to 12.3. No better than the change, and one slow row would hold up other volumes. |
| That, on the rebuild threads | 10.5 to 25 |
| That, and helpers encode and submit the records | 12 to 138 |

## What the simulator found

No wrong answer, and two ways to exceed the bound on a request's time.

- After an unreadable block, the save renewed the write's deadline. A cut then made it wait for the same block again.
- A read waited for another reader's scan of the keys, which waited for a damaged row until a later deadline. Scans may now overlap, because they insert the same keys in the same order.

[A third one](bugs/write-waits-for-several-expiries.md) was fixed later.

Two mutations survived their first tests. The proof of a trim's keys was masked by the proof of the release that follows it. A group's hold never mattered, because the simulator delivers all cuts before any later write.

## Rollback, bookmarks and clones under random faults

| Check | How | Result |
|---|---|---|
| The simulator's rollbacks | The volume's history takes the snapshot's versions. Ids of writes are not reused, so a block that keeps later data matches nothing. | 3,000 seeds finished 8,604 rollbacks, and 172 calls left one started with an error. No seed failed. |
| Its dirty bitmaps | A snapshot's data in an unchanged run counts as a read of the earlier snapshot or bookmark. That also decides the writes that were concurrent with a bookmark. | No seed failed. |
| Its compactions | They follow the deletions, which now come in bursts. | A probe counted 642 merges that moved keys in 300 seeds. |
| The campaign | Every other scratch volume gets a snapshot under load, a rollback, a clone and a flattening. In the checker's copy, a write that was concurrent with the snapshot counts as failed. | About seven such cycles in 45 s, and no violation |

Three temporary faults showed that the random runs can fail: a bitmap that omits its last log, a rollback that skips zeros, and a merge that moves no key. Each failed 10 or 11 of 30 seeds, of which about half have snapshots.

A rollback of these small volumes takes one call, so only the directed tests continue one that has not failed. The simulator deletes a volume whose rollback has an unknown outcome (33 times in those seeds).
The campaign stops reading a snapshot once more than p members are faulty, because it cannot tell which blocks N10 has then given up.

While 60 logs of 8 MiB on each disk are freed, another volume's slowest request takes 17 ms of the 245 ms that the simulated disks spend on zeros. That is one step of the zeroing.
