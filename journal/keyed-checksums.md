# Keyed checksums

## Problem

A *self-checking* block holds data followed by its own CRC-32C, as ext4's extent blocks and superblock and PostgreSQL's `pg_control` do.
All its versions have the same CRC-32C, whatever seed is added. Release 2.0.0 checked tenant data with that CRC, and its tests wrote
random data, so they could not notice. These faults were reproduced on 10+2 sets:

- A disk lost one write of such a block. The old content was served, and the scrub overwrote both right parities. On a real ext4, 16 of
  120 synced files read wrong.
- A power cut left a fragment's header new and its payload from an earlier lap. Another volume's block was served, 5 times in 1,754 cuts.
- A torn header with a stale slice of ext4 superblock layout passed in 1,000 of 1,000 trials.

For odd k, one factor of the Cauchy matrix is 1. A stale self-checking block then gives a wrong parity with the CRC of its witness.

## The function

| Median ns for 4 KiB, two runs on a loaded AMD EPYC | Hot | Cold, in random order | Verdict |
|---|---|---|---|
| `crc32_iscsi`, AVX-512 | 115, 105 | 721, 753 | Unsound with any seed |
| **XXH3 with a secret, AVX-512** | 92, 76 | 780, 731 | Chosen |
| The same with AVX2 | 127, 109 | 879, 822 | |
| The same without libxxhash's `_dispatch` entry points | 317, 322 | 997, 1,001 | |
| HighwayHash, AVX2 | 566, 567 | 1,136, 1,248 | Five times the cost when hot |

A seed was the first guess, and is wrong: one fixed pair of blocks collided for 1 in 131 seeds, and for none of 20 million secrets.
`withSecretandSeed` ignores its seed at this size, so the address is mixed in by a second hash of 16 bytes. XXH3 is no MAC, but tenants see
no hash, and a collision harms only together with a disk fault. The secret comes from `getentropy`, because the event loop's generator also
makes the UUIDs that clients receive.

Entries keep 32 bits, so the table converts in place. A wrong block passes with probability 2^-32, which is 0.4 blocks for a whole drive of
garbage. The CRC's certainty for short bursts is lost. Superblocks, the state log, table blocks and the catalog hold no tenant bytes, and keep their CRC.

The journal leaves each block's hash beside the block's reference count, and the destage derives the entry from it. Release 2.0.0 computed two
CRCs of each block. The journal itself never uses a cached hash, because a read-modify-write changes a parity block in place.

## The conversion

A set of version 2 may already hold a stale block that passes its CRC, and hashing it would make it right for good. A model enumerated
about 63,000 histories of a 3+2 row with at most two faults. The table counts the wrong blocks after a single fault.

| Policy | Wrong results |
|---|---|
| The stored data wins if it passes its CRC | 1,199 |
| The majority of the row's blocks wins | 879, because a read-modify-write moves the error into every parity |
| A reconstruct-write reads only the data | 168 |
| A partial write reads only its block | 70 |
| A rebuild reads only k survivors | 1,448 |
| The CRCs are discarded first | 0, but 1,792 after two faults |
| **All three read every block, and two candidates make a bad block** | 0, also after two faults |

Release 2.0.0 computed the first checksums of a version 1 set while it was degraded. The walk now waits for every member, because an
absent parity may be the only evidence against a block, and the next scrub would overwrite it.

The walk logs its entries, 225 GB for a full set of 7.68 TB drives. Writing the regions directly would be cheaper, but older CRC records in
the log would override them at the next load.

The checkpoint counts the unconverted rows at the array's end and not the converted ones at its start, so that zero suits a new set.
