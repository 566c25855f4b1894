# The baseline

The baseline is commit `5ca6f77`. It is the first commit at which `ecvol-bench run` does the whole job at
the reference size: a full 10+2 set, 300 volumes, 150,000 writes/s offered, a kill, a replacement, the rebuild, and a
read-back without two other disks. Later versions are measured against it.

It returned no wrong block in 15.9 million, and it does not hold the load: requests queue for seconds and some fail. It also
has correctness bugs that were found later (`simulator-findings.md`, `state-log-bitmaps.md`), so it is a reference for speed
only. Its `ecvol-disk` does not work with a later `ecvold`.

Single runs of `4254bb7`, an earlier commit of the same hour, on an otherwise idle 32-vCPU virtual machine with 2 GiB disks:

| Measure | Result |
|---|---|
| Rebuild under the uniform load | 0.19 GB/s, with 71,000 of the 150,000 writes/s served and a write p99 of 8.5 s |
| Rebuild without load | 1.26 GB/s |
| Sustained writes | 106,000/s |
| Write at queue depth 1, p50 | 205 µs |
| Sequential write; read | 1.74; 4.08 GB/s |

`docs/benchmark.md` compares the current version with it in alternating runs.
