# Clones over a frozen template

**Problem.** Twenty boot disks were twenty full copies, or qcow2 images whose dependency ecvol did not know. The journal, the checksums and the rebuild were to stay unchanged.

## How a clone knows which blocks it has

Only the last option was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| Copy an extent at its first write | 80 MiB for a write of 4 KiB, at the real size |
| A bitmap for each clone | A second structure that has to commit with each first write |
| Presence in the checksum entries | Entries can be lost and recomputed, and presence cannot |
| **A stored block of zeros means the template's block** | Chosen. A new extent is zero already. Written zeros need a marker block. |

A zero marker has two keyed hashes. The 510 of a poison marker would have been computed for each trimmed block.

## Decisions

- **Every volume decodes zero markers.** Otherwise `flatten` would need a second pass that rewrites them, and a stored state for it. The cost is one comparison of 8 bytes for each block read.
- **The cursor of `flatten` is in memory.** After a crash the command reads the copied blocks again and writes nothing for them. The same cursor tells reads where the template no longer matters.
- **`flatten` waits for earlier reads.** A slow read could find zeros that a later write has stored without a marker, and then return the template's block.
- **`freeze` never has to undo anything.** It destages first, repeats that if a client has opened the volume meanwhile, and refuses writes only when it submits the catalog's change.
- **A prepared trim is decided from the clone's stored block.** No write leaves a shared block zero, so an unreadable template cannot block the decision.
- **With a damaged catalog, a clone serves only extents that both volumes are known to have.** That fails some readable blocks, and needs one condition.

## Measurements

Three runs of `taskset -c 24-31 scripts/measure-clones`, on a 32-vCPU machine that other jobs kept at a load of about 50.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Freeze after writing 2 GiB, s | 0.11 | 0.08 | 0.13 |
| 1,000 clones, s | 0.043 | 0.037 | 0.056 |
| Flatten 2 GiB, s | 12.5 | 7.3 | 12.8 |
| Trim 1 GiB of shared blocks, s | 3.1 | 1.5 | 3.1 |
| Reads/s of 180 new clones | 28,000 | 93,000 | 50,000 |
| The same, with every extent allocated | 45,000 | 84,000 | 45,000 |
| The same, flattened | 52,000 | 50,000 | 28,000 |

The other jobs decide the read rates, so these runs do not compare a clone with a volume. A simulator test shows that a shared block of an allocated extent takes one disk read.
The main job of a set without clones has not been timed against the commit before clones.

## What remains slow

An independent test with real processes found no loss and no wrong answer. It found that a volume's trims of shared blocks queue up: four of 1 GiB returned after 2.3, 4.6, 7.1 and 10.0 s,
and an overlapping write after 10.0 s. Other tenants waited 15 ms.

- Skipping the blocks whose checksum entry equals their marker's was rejected. An entry has 32 bits, so one trimmed block in 2^32 would keep its data, without any fault.
- A bit in the extent map that hides the template's extent would make the trim of whole extents free. It changes the format of that map, and is not built.

## A test that could not fail

The first test of a write during `freeze` sent it during the destage, and passed without the repetition of that destage. The test now sweeps the write's time, with slow checkpoints, and fails under its mutation.
