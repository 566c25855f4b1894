# A restart with a nearly full checksum log

## Problem

At 12 × 7.68 TB, the longest request across a restart took 3 to 3.9 s, against a target of 2 s. Nothing is served until the checksum log is loaded, which has about 70 million records.
In a profile of the load on an overloaded machine, the destage had about twice the samples of the loader. Its reads fail until the entries are known, so it retried every replayed row every 10 ms, on the loader's threads.

## Changes

| Change | Expected gain |
|---|---|
| No destage batch starts until the log is loaded | Those retries |
| The load skips the records from before a section's last complete visit, as the tail later will | Half of the entries (computed), of their memory, and of their insertion at a region's first use |
| The load runs on the destage threads too | Ten threads for five |

## Result

**The three were measured only together,** and with [the smaller rounds](home-write-rounds.md). Two alternating runs each, on 32 AMD EPYC vCPUs. The host withheld 0.3 CPUs from the first run of cd0e5467, and at most 0.06 from the others.

```
ecvol-bench real-size --local-drives --distributions uniform --store-size 1GiB --skip-read-back --interval 4s \
    --phases healthy:8s,controller_restart:8s,rebuilding:12s --set engine.checksum_cache_size=2GiB
```

| | cd0e5467 | With the changes |
|---|---|---|
| Recovery with empty journals, s | 1.46, 1.13 | 0.61, 0.63 |
| Recovery after the kill, s | 1.72, 1.60 | 1.11, 1.14 |
| Longest request, s | 3.38, 3.00 | 2.50, 2.59 |
| Resident memory before the kill, GiB, with the emulator's stores and without the cache | 10.8, 10.8 | 9.8, 9.9 |
| Rebuild in its first 12 s, GB/s | 0.79, 1.22 | 1.12, 1.15 |
| Its write p99 in the worst 4 s, ms | 9.2, 1.6 | 1.7, 1.9 |

No request failed, and none of 1.4 million checked blocks in a run was wrong.

## What stands in the way

**The target is still missed.** The new process waits 0.85 s for the lease, and recovers for 1.1 s. About 0.5 s are outside its log: the old process's exit, the clients' reconnection and their queues.

Not built: loading the log during the scan of the journals, which takes about 0.5 s. The load then precedes the replay, which changes the table.

The benchmark counted the emulator's stores as the controller's memory, and now omits shared mappings. The anonymous memory beside the cache reached about 4.4 GiB before and 3.8 after, in samples 9 s apart.
The write cache may take `engine.max_journal_bytes`, 2.5 GiB, and its pool never shrinks. That size covers a disk that stalls for one absence timeout under the main load, so it was not lowered.
