# Verification of 6.0.0

Apart from the last section, the product's sources are those of 41bccfb5. Everything ran on one virtual machine with 32 vCPUs, at load averages of 50 to 200.

## CI

| Commit | Result |
|---|---|
| e84ede03 | Every test passed in 1,475 s. The lint failed, and its findings were fixed. |
| 41bccfb5 | Passed in 1,422 s, beside a sweep and the scripts of earlier faults at a lower priority |

No whole run had emulated steal time or a slow `fsync`. One test failed in 13 of 36 runs with 60% of two CPUs taken: a controller that reaches only p members closes new connections after a few seconds, in 5.0.0 too.
With one disk more, `test_outage_admits_only_the_stored_holders_of_a_name` passed 32 of 32.

Three failures had no log and did not recur. Three tests of `test_backup_jobs.py` failed once in a tree of unmerged work, with "differs from its snapshot". A test of a repeated rollback failed once, and now waits for closed connections.
`PreemptedStandbyLeavesNoPromiseOnAnOfflineDisk` and a `RivalStandbyTest` failed in an interim build whose random draws differed. Four directed tests depended on the draws of `format`, and others may too.

## Random runs

**Of 25,000 fresh seeds from 113000001, two failed on 41bccfb5.** In 113012986 and 113015520 a reply took 0.96 and 0.57 s of the 0.5 s that the simulator allows, and the data was intact. Both had media errors beyond p, and neither is traced further.

| Earlier seed | Violation | State |
|---|---|---|
| 110001839; 111001665 and two more | A snapshot waited for ever for an undecided trim; a command was refused during the scan of the logs | Fixed |
| 111006636, 111007334, 77100423 | [A returned member was left out for good](bugs/slow-catch-up-stalls-writes-twice.md) | Fixed |
| 112001819 on b6258f5c | The injector counted on a mirror that the end of a rebuild then released | It waits for that rebuild. Seed 77100361, whose read timed out, passes with the wait too, which may only hide [that bug](bugs/read-retries-a-sector-that-stays-unreadable.md). |
| 112004263 on b6258f5c | `ecvol check` found a wrong parity in one of the last rows | [Fixed](bugs/unused-table-row-is-taken-for-zeros.md) |
| 111002496 on 7fa985fe, 112007228 on b6258f5c | Replies after 0.64 and 0.98 s, during media errors beyond p | Open |
| 2411 and 700578, on unmerged builds | A copy's disk was given up while the controller was cut off | Not settled whether the check or the product is wrong |
| 5832 and 20764, on unmerged builds | A snapshot's read waited 0.55 s for a hung sector; `snapshot create` timed out with two lost members | Not traced |

## Independent tests

Models that wrote none of the code tested the real programs: the core, the clients and the operator's tools first, and then the fixes of snapshots, backups, names and repairs. Each of the seven found bugs, and the last four found them in those fixes too, several of them regressions.
Their finds are fixed or in the [known issues](../docs/known-issues.md). The last fixes of backups, of names and of evictions have had no further independent test. [Another model](review-of-loosened-tests.md) read the changed tests.

The records of clients' requests had 1.4 million requests in 197 episodes before the fixes, and 225,000 in 35 after most of them. One episode of the first had two stale reads, which were [traced and fixed later](bugs/stale-parity-confirms-a-lost-write.md).
In it one disk of a 3+1 set lost writes while another died, was replaced and returned, and the checksums were recomputed.

Of 161 scripts of earlier faults, 134 passed, and three more once they had enough CPU time. Two that need much memory passed too, and three such were not run.

| The other 24 | Count |
|---|---|
| Known issues and documented limits | 16 |
| The set-up needs a snapshot without its reservation, a bookmark that expires, or `fleet status` to accept a dead standby | 4 |
| It opens a plain name while a set of the fleet is down, which is now refused | 1 |
| They need the programs of 1.0.0, or fail on 5.0.0 too | 3 |

Not run: `scripts/test-vm` as a whole, `scripts/test-nvme` and all mutations. The fault campaign still has no snapshots, sends or backups; `test_backup_model.py` and the random runs cover those.

## The main job

```
ecvol-bench run --local-drives --runs 1 --healthy 3s --cycles 7s --duration 3s --distributions uniform --scenarios rebuild
```

It ran alternately on another virtual machine with 32 AMD EPYC vCPUs. No run had a wrong block among its 8 to 9 million, or a failed request.

| Each run: GB/s at the write p99 in ms | First | Second | Third |
|---|---|---|---|
| 5.0.0 | 1.10 at 2.6 | 0.05 at 38,655 | 0.68 at 2.9 |
| 41bccfb5 | 0.97 at 3.0 | 0.11 at 22,549 | 0.12 at 21,475 |

In the three slow runs the vCPUs waited 760 to 1,530 s for their host, against 18 to 33 s in the others. So these figures compare nothing, and the cost of the fixes is not measured.

## After the speed work

**Of 25,000 fresh seeds from 161000001, three failed on dad848f9,** each for a late reply with intact data. None is traced.

| Seed | Reply, of the allowed 0.5 s | Faults before it |
|---|---|---|
| 161012782 | 0.61 s | Media errors beyond p |
| 161016484 | 0.51 s | A blank disk, sectors that return EIO, a degraded disk and three crashes |
| 161019037 | 0.505 s | A flapping disk, a degraded disk and two crashes |

Seeds 88412289 on 3ad8cd95 and 151000054 on an unmerged build had replies after 0.68 and 0.60 s beside media errors. Seed 7101043 showed a bug of full sets, which e08eda67 fixes.

Six more models tested the real programs, and read each changed test. They found five tests looser, which were restored. Every one found a bug:

| Part | Finds |
|---|---|
| The lanes' loops and the other changes of threads; 3.4 million requests and 125 controller faults without a wrong answer | [A starved thread disconnected drives](bugs/starved-submitter-disconnects-drives.md), fixed |
| The pacer and backups; 3,280 comparisons of content | Two jobs took each other's claim, and the rebuild's share sustained a saturation; both fixed |
| Migrations under libvirt | [Three faults of a lock driver](bugs/resumed-source-of-a-migration.md), which was removed |
| Snapshots' indexes, trims and wide scrubs | [Lists starved opens](bugs/lists-starve-opens.md), fixed |
| Omissions and the placement of fragments | A slow member was kept needlessly, fixed. [Lost writes after a trim](bugs/zeroing-omits-the-last-spare-block.md) and [errors beside held rows](bugs/held-row-fails-writes-beside-a-slow-disk.md) are open. |
| Takeovers and the fleet | [An automatic hand-over](choice-of-the-successor.md) stranded clients, and was reverted. Of [two false approvals](bugs/maintenance-misjudges-the-standbys.md), one is fixed. |

No independent test has run on the second queue for lists, the pacer's rule for the baseline's tail, the second check of `maintenance`, or the longer delay of a lane's takeover.
