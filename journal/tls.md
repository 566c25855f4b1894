# The cipher for pre-shared keys

## Problem

Reading a volume over TLS with a pre-shared key reached a quarter of the plain rate. In TLS 1.3 such a key is bound to SHA-256, which rules
out AES-256-GCM, the first choice of GnuTLS. Its second is ChaCha20, which has no instructions of its own. The server followed the client's
order.

## Change

The server now chooses, and prefers AES-128-GCM. It accepts the same ciphers as before.

One connection read 512 MiB from a 4+2 set with one foreground thread, in three alternating runs at a load average of 70 to 98 on 32 CPUs.
The figures are MiB/s over TLS and without it.

| Client | ChaCha20 | AES-128-GCM |
|---|---|---|
| `nbdcopy` | 60 of 251, 77 of 248, 58 of 230 | 168 of 217, 205 of 259, 159 of 271 |
| `qemu-img convert` | 63 of 268, 59 of 267, 72 of 273 | 181 of 293, 115 of 283, 209 of 274 |

That is 22 to 31% of the plain rate before, and 41 to 79% now, with a median of 69%. Three earlier runs on the same busy machine gave 61 to 91%.

A neighbour on the same thread wrote 500 blocks a second. Its p50 was 0.2 to 0.4 ms alone, 1.1 to 1.3 ms beside a plain reader, and 0.7 to 1.1 ms
beside a TLS reader. Its p99 was about 4, 10 and 9 ms. The machine was too busy to show a difference between the ciphers there.

## What remains

GnuTLS now takes 18% of the server's CPU time, and all copies in user space 9%. Encrypting large replies without corking would save one of those copies,
and was not tried, because the noise was larger than that. `nbdcopy` itself takes 0.75 s of CPU time for the 512 MiB instead of 0.23 s.

## The cost on disk connections

| One connection | Plain text | TLS | CPU of client + disk, plain text | With TLS |
|---|---|---|---|---|
| `--write --batch 16` | 330,000 requests/s | 133,000 | 1.1 + 1.9 µs for a request | 3.3 + 4.1 |
| `--batch 16` | 327,000 requests/s | 126,000 | 1.4 + 1.7 µs for a request | 3.6 + 4.3 |
| `--class bulk --size 1M --depth 2` | 3.7 GB/s | 0.75 | 0.19 + 0.08 s for a GB | 0.81 + 0.81 |

These are medians of three alternating runs of [`disk_benchmark`](transport.md#the-cost-of-ecvol-disk) with `--poll 0` and `--psk-file`, against `ecvol-disk` on tmpfs. The
32-vCPU virtual machine was busy with other work.
