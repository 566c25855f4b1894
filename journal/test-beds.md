# Test beds for the real size and for local drives

The benchmark ran on 4 GiB disks over TCP, and the user has 7.68 TB drives on PCIe. `large_set` used sparse files, so it mostly measured the
allocation of tmpfs pages, and it never read the checksum table. `local_devices` spread 40,000 requests/s over 14 threads on loop devices, so it
measured idle threads. Both are replaced. The figures below come from a busy 32-vCPU host.

## The real size

**Data.** A block that repeats one 32-bit word has a periodic parity, so the disks can store both in a few bytes. The existing generator got this
as a second content format, which keeps its model of overlapping writes. A separate generator that follows a permutation needs no model, but it
never overwrites a block and cannot be skewed.

**The working set.** Three hours of the main load are 1.6 billion writes. The load therefore uses one block of every 64, which still changes every
block of the checksum table. A simulation of one disk at a hundredth of the size gave these store sizes, without the logs and the journal:

| Minutes of the main load | 0 | 20 | 40 | 120 | 200 |
|---|---|---|---|---|---|
| GiB | 0.51 | 1.12 | 1.65 | 1.85 | 1.95 |

The default of 3.1 GiB leaves room for those. A store of a 10 GiB disk used about 10 MiB after 1.4 million writes, so the journal is minor.

**Allocation.** Table blocks only grow, so free lists of exact sizes would keep every size that they have outgrown. Powers of two that are
split on demand let the index's overflow nodes reuse that space.

**Set-up** took 45 s: 20 to preallocate and format, 12 to age the table, and 13 to allocate 913,444 extents. The table is aged before the first start of
a controller, because afterwards the catalog's entries could already be in a region.

## Local drives

A prototype patched the driver and the event loop, kept the content in private memory and discarded the journal. It could not survive a kill of
the controller, and its generator did not detect stale data. A preloaded library replaces it: the binaries under test are unchanged, and the content
is the loop device's file, so every scenario and check applies.

- A loop device executes write-zeroes by punching a hole. When `ecvol format` ran without the emulator, only 1 of 13 GiB remained in huge pages.
  The emulator therefore handles `fallocate`, in `ecvol` too.
- One emulator thread fed an idle rebuild of 0.61 GB/s, which is 6.7 GB/s of copies. Six threads compute to 3.6 GB/s, and to less under the main
  load, so `emulator_late_percent` shows when the emulator is the limit.
