# The throughput of a backup job

**Problem.** The peak load changes 150,000 blocks a second, and nobody had timed a job of 300 volumes beside it. A uniform load at that rate changes 58% of a full set in a day, so a daily job needs 100,000 blocks/s.

## The test bed

`ecvol-bench run --local-drives --scenarios backup` puts two sets on one machine. Each has half of the CPUs, with four foreground threads, and the source gets half of the main load. So every rate here is that of a half-size set, which needs 50,000 blocks/s.
The disks had 1 GiB, and a job lasted 2 to 30 s. Almost every tenant write during it is a first write after the snapshot, which is the worst case. No job ran at the real size.

## The limit

A scattered block takes two reads of the source, two of the target, and a first write there. In a profile on Emerald Rapids, the source's four foreground threads never polled: the tenants took about 2.5 cores, and a backup's read about 9 µs.
That leaves 1.5 cores / 18 µs = 83,000 blocks/s, and the job reached 80,000 to 88,000. The target's threads were busy for 3.3 to 3.5 cores, with polling. The command took 1.3 to 1.8 cores, mostly in the kernel.
**The limit is the source's spare foreground time,** and the tenants' latency rises as the job uses it. On Zen 3 the first writes alone nearly fill those threads.

The job of 5.0.0 used one lane of each set, and waited for about 25 admin requests of each volume in turn.

## Results

Old is c84865ff. Zen 3, alternating, one run in each column; the host withheld up to 0.05 CPUs, but 0.74 and 0.28 in the two new runs with 32 volumes.

| | 300 volumes: old | New | 32 volumes: old | New |
|---|---|---|---|---|
| Incremental job, blocks/s | 10,200 | 24,500 | 20,200; 19,100 | 28,100; 30,400 |
| Tenants' write p50, ms | 0.32 | 1.11 | 0.46; 0.57 | 1.21; 1.11 |
| Write p99, ms | 2.4 | 4.1 | 2.8; 2.8 | 3.6; 3.3 |
| Full backup without load, GB/s | 0.16 | 0.53 | 0.34; 0.33 | 0.86; 1.10 |
| The source's rebuild, of its rate without snapshots and job | 76% | 74% | 65%; 53% | 62%; 89% |
| The target's | 77% | 79% | 87%; 45% | 68%; 90% |
| Write p99 during those rebuilds, ms | 8.0 | 15.7 | 6.4; 9.4 | 37.7; 9.4 |

On a quiet Emerald Rapids with 32 volumes, one volume at a time gave 28,800 blocks/s at a write p99 of 0.90 ms, and eight gave 88,300 at 1.48 ms. The p99 without a job was 0.37 ms. Both runs had intermediate code, and the second one shared no key blocks.
**So Zen 3 misses the 50,000, and the tenants' latency is higher during the job than before,** for a shorter time. The old job's percentiles include a long period in which most blocks already have their keys.

## What each change gains

Single runs with 32 volumes, unless stated. The fraction of changed blocks differed between them, from 26% to 89%. The runs with several queue depths also read across gaps.

| Change | Result |
|---|---|
| Eight volumes at once | Zen 3: 17,100 → 73,900 blocks/s, but the write p99 went from 2.4 to 13.4 ms. 128 to 512 requests in flight made no difference. With 300 volumes, 16 threads took 8.6 s and 8 took 8.0 s for half as many blocks, at a third of the p99. So a volume's fixed cost is about 26 ms, probably in the catalog's exclusive changes. |
| An admission queue for background reads | A guest had waited in one queue with the large reads of its volume's backup: the read p99 was 24 ms on Zen 3, and 52 to 640 ms with reads across gaps. It is now under 3 ms. |
| Eight background reads on a thread with writes | Emerald Rapids: 88,300 at 1.48 ms, against 70,600 at 3.08 ms with at least 16. On Zen 3 it costs more than half of the rate, and returns most of the latency. It [slowed a send from slow disks](bugs/light-guest-slows-a-backup.md), so it now applies only to a busy thread. |
| 16 requests in flight while a set rebuilds | Zen 3, source and target: 93% and 78% of the rebuild rate with 32 requests, 77% and 55% with 128, and 55% and 62% with 512. |
| A bitmap instead of an index for the changed blocks | 28 million keys of a 200 GB volume, in a test program: 8 MiB instead of 376, and 14 ns for each. Eight sends would otherwise exceed `max_snapshot_index_bytes`. |
| An index that sorts a chunk at its first lookup | The same keys: 44 ns for each insertion instead of 1,155, without the later sort. The old load took 32 s of the lane's thread. |
| First writes in one queue share a key block | fio at queue depth 64: 8.5 bytes written for each byte instead of 9.7, in three pairs. The CPU time did not change. |

A send that lacks space beside others is repeated alone, before the job deletes any backup for it. A sender [renews its claim](bugs/slow-comparison-loses-its-claim.md), because eight sends on a slow link store their progress less often.

## Rejected

| Option | Why not |
|---|---|
| Reading across gaps of up to 2 or 4 unchanged blocks | Built. Under load it gave 69,600 and 64,500 against 73,900 on Zen 3, and 73,200 against 70,600 on Emerald Rapids. The wrong guess was that a request costs far more than a block. It also takes more of the link. |
| Verifying against hashes from the copy | It would halve the source's reads, and so double the limit. But one wrong read of the source would become a verified backup. |
| Writing without a comparison | Saves one of the target's four operations, which are not the limit, and an equal block would take snapshot space. |
| A limit on the source's reads in the command | It would depend on the round trip. The controller's limit counts only reads that run. |

## The write p99 just after a snapshot

**The target of twice the p99 without snapshots is not met, and [later measurements](snapshots.md#where-the-time-of-a-first-write-goes) show why.** These runs of `--scenarios snapshots`, uniform, precede the other work on the foreground threads and the pacer in 6.0.0.

| | Emerald Rapids | The same, with `perf` | Zen 3 | Zen 3, `max_dirty_bytes` doubled |
|---|---|---|---|---|
| Rebuild rate, of the baseline | 57% | 87% | 62% | 65% |
| Write p99, ms; over the baseline | 2.69; 3.2 | 2.56; 1.9 | 7.5; 6.5 | 5.1; 5.1 |

In the profile, a first write adds 18 µs to the foreground threads, which then poll for about a tenth of their time. The volume's own code has about 3 µs of that, of which passing the old block by reference would save 1.
The rest is the read of the old block, and two more blocks in the journal. Only [a saver](snapshots.md#where-the-old-content-goes), or a key in the record's descriptor, removes those.
Two dirty blocks for each write also hold the cache at the level at which the destage counts as behind. Doubling that level gained little, so it is not the main cause.
