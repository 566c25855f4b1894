# What remains to be verified for version 4.0.0

## Weakened tests

Two independent reviewers (models) read the changes to existing tests from d8a6cdf to f6fdd41, and from b6e5fa2 to fb4bbf2. The commits between and after those have had no review.
These findings are not repaired. Paths are in `tests/simulator`.

| Test | Weakness | Repair |
|---|---|---|
| `make_cluster_options` | Directed tests use neither replicated log rows nor the default layout of the table. With both, about 45 fail. Most place their faults by the old layout, or expect a short log row to be lost. `ChecksumMergeTest.TailAdvances*` misses only its minimum of merges (1,016 of 1,024). `WindowCostTest.RebuildKeepsItsRate*` takes 41 ms for a limit of 39, and `HungReadTest.DoubleRebuild*` 170 ms for 150. | Use the defaults. Trace the last two, and the failed read in `FormerDiskTest.RowsOfBothDisks*`. |

The mutation `K7-stamps` is undetected. By reading, `find_lost_write_versions` decides no read any more, because a lost log row uncovers every row; it can probably be deleted.
The whole `scripts/mutate` has not run on this version. The campaign's checker still excuses errors
for 10 s after an excess loss and bad blocks for 20 s, and repeats a scrub that met the media errors.

## Not run

- 50,000 seeds without a failure. The [latest sweep](bugs/failing-seeds-beyond-p-losses.md) passed 6,280, and none ran on the last commits.
- Campaigns with `--media-error-overlap` on an idle machine. [23 on a busy one](bugs/late-replies-during-long-media-errors.md) lost nothing, and 15 of them passed whole.
- A whole rebuild of 7.68 TB.
- A stored set of format version 4, which is not frozen.
- libvirt itself, and the kernel's NBD client.
- An independent test of the changes to the catalog and the checksum log from dad62ee on, of the writers after 6ee709d, and of all later fixes.

The failing seeds, the late replies of the campaigns and the limit of three stored candidates have no expected-failure test.

At 8655dab, 92 of the 108 scripts that the independent testers wrote for 3.0.0 passed, and five more after later fixes. They have not been run as a whole since. The scripts for late writes, the unproved record
and old blocks after `recover` still fail, for the reasons in their files in `bugs`.

## Leads

- The simulator's seeds 1084 (at 0417cbf) and 45000075 (at 097950f) timed out in a scrub. With shifted timing, `DistrustMakesNoLossFinal` once found 56 corrupt rows, which 350 runs with other seeds, latencies, caps and delays did not repeat.
- `test_many_volumes_trim_at_once_*` failed once at a load average of about 100.
