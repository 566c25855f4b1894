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

MEASUREMENTS

## What the simulator found

No wrong answer, and two ways to exceed the bound on a request's time.

- After an unreadable block, the save renewed the write's deadline. A cut then made it wait for the same block again.
- A read waited for another reader's scan of the keys, which waited for a damaged row until a later deadline. Scans may now overlap, because they insert the same keys in the same order.

Two mutations survived their first tests. The proof of a trim's keys was masked by the proof of the release that follows it. A group's hold never mattered, because the simulator delivers all cuts before any later write.

## Not built

- **Compaction.** A deleted snapshot's log stays while an older snapshot exists, and so do 7 bytes of the volume's entry.
- **An index by address range.** The index of a snapshot that is being read has all later keys, and reads are refused beyond its memory limit.
