# The rebuild's arithmetic

## Problem

On block devices two thirds of the rebuild's CPU time was Galois-field arithmetic: 3.2 to 3.9 core-seconds for each rebuilt GB. A block
device cannot stream its answer, so each of eleven cold buffers of 512 KiB made a pass over two sums that did not stay in the cache.

## Changes

1. **k survivors and one sum.** The checksum of the decoded block replaces the eleventh survivor and the syndrome. Only where the target
   is a parity, in two strips of twelve, is a second sum needed. The survivor that is left out rotates, and a late one goes first.
2. **One pass on block devices.** All ten buffers are read first. Each strip of 64 KiB is then decoded by one dot product, and checked
   while it is in the cache.
3. **GFNI.** ISA-L 2.30 has no GFNI kernels, so there is a small one for AVX-512, chosen at run time.

GB/s of input on one Zen 5 core, by thread CPU time on a busy machine, in three alternating runs:

| Operation | ISA-L | GFNI |
|---|---|---|
| Add 64 KiB in the cache to one sum (a streamed window) | 58.5, 36.6, 35.4 | 49.3, 45.6, 44.4 |
| Add 4 KiB in the cache to two sums (read-modify-write) | 34.8, 23.5, 24.4 | 34.6, 28.9, 31.0 |
| Ten cold strips of 64 KiB into one (a window on block devices) | 11.6, 10.6, 9.8 | 14.8, 14.2, 10.9 |
| Ten blocks in the cache into two (a full row, a wide record) | 19.8, 18.6, 28.1 | 58.6, 56.4, 71.8 |

The first version gave wrong parity for some geometries. Clang 19 folds the matrix's broadcast into `vgf2p8affineqb` and scales its
displacement wrongly: `-8(%rbx,%r14,8)` in its assembly was `-0x40` in the object file. An empty `asm` keeps the matrix in a register, and a
test runs both kernels on the same rows.

The cold pass is bound by memory, so the order of the work matters more than the kernel: ten survivors at 10 GB/s are one core-second for
each rebuilt GB with either. CRC-32C ran at 34 GB/s, which is 0.03 core-seconds for each checked GB. The gain of GFNI in the main job was
not measured by itself.
