# The order of repairs

## Problem

Testers of 4.0.0 (models) found four ways in which a set stayed without redundancy for longer than it had to. The figures are single runs of their scripts on real processes; those after the change ran on a busy host.

| Case | Cause | 4.0.0 | Now |
|---|---|---|---|
| One stall of 0.7 s on the leading replacement | One sample marked it as slow. It then ran no window, and so was never sampled again. | 32 s without redundancy, against 12 s without the stall | 7 s |
| A second dead disk is replaced at once | Equal turns | 16 s, against 9 s without that replacement | 10.0 s against 12.1 s |
| Tenants saturate slow disks | The pacer took the tenants' queues for its own, and its bound on them overrode the share and the floor | 1.6% of the disks' traffic | 26% |
| A forgotten pause | It held catch-ups too, and health was OK | Three stalls in turn failed reads | No error, and a warning |

## Design

Each disk's rebuilt rows are a prefix, so "least redundancy first" is "leading cursor first" for equal disks, and "shortest remaining time first" for unequal ones. That is one pure function, whose tests enumerate 157,464 combinations of three jobs.

| Question | Chosen | Rejected |
|---|---|---|
| What the other jobs get | One small window at a time, a 32nd of the bytes and of the time | Nothing: a full or flapping disk is recognized only by its writes. Not built. |
| How a slow deferred disk is charged | By bytes and by time, whichever ends later | By bytes times its slowdown: under a cap it got no window in a whole rebuild, so its recovery went unnoticed. |
| How long a leader waits to share reads | A sixteenth of its remaining time | A quarter, as before, exceeds the goal of 1.1 times the best order. |
| A catch-up that is shorter than the rebuild | Equal turns | Going first: that of a disk which keeps disconnecting never ends. Not built. |
| What the windows' own queueing delay is | Their duration times their share of each disk's bytes, separately for targets and survivors | One share for the whole set: a slow target has no tenant traffic, so its queue would be underestimated. Not built. |

**Not built: shared reads for distant cursors.** A rebuild that starts at 0 while another is at 40% could skip ahead and mark the first 40% dirty. Both would then end after 1.0 rebuild times instead of 1.6, with the same
time without redundancy. But recovery treats rows ahead of a cursor differently from dirty ones (`log_loader.cc`, `parity_recovery.cc`), and the status and the checkpoints report progress as a cursor.

## What failed

- One sample set the survivors' speed. A sample that had waited behind the slow leader's windows showed 78 ms for a row instead of 1, so the fast disk was never tried again. Each estimate now takes the better of two samples.
- A disk counted as slow only if its writes took seven eighths of the time. An independent tester (a model) paused the leader for 0.7 s of every 0.8 s, and it was never overtaken. The threshold is now a half.
- A discard that started while the pacer's limit was still high timed out in `DiscardRateTest`: one window fenced rows of the checksum log while it rewrote a volume's rows, which waited for that log. A window now holds rows of one kind.
- Separate rebuilds both meet a hung sector, and the second one waited behind the first one's repair of that row, with its later windows fenced. Writes took up to 270 ms in the simulator, against a limit of 150.

  | Change, each with the first | Longest write, ms |
  |---|---|
  | Later windows are also abandoned behind another fence | 171 |
  | No window starts after one that is behind a fence (not kept) | Below 150, but a slow survivor's repairs made a rebuild take 2.7 s, against a limit of 0.31 |
  | The cursor passes a row that another fence holds | 155 in 150 seeds |
  | That, and windows are abandoned after an eighth of `absence_timeout`, not a quarter | 62 in 150 seeds |

## The setting for an unconditional pause

`engine.unconditional_pause` restored the old pause, and only tests used it, so it was deleted before its release. The tests of stored sets use a cap of 1 B/s instead.
The simulator kept a field of the engine for it until 6.0.0, so 33 test files and two thirds of the seeds paused in a way that the product never does.
Deleting it failed 12 directed tests, and the event hashes had shown that 40 more would silently stop testing their dirty rows and cursors.

Those tests now call `TestSet::set_repairs_held`, which uses the product's pause and a cap of 1 B/s. A cap had been rejected because it let one window pass in each term, and the pacer now charges a block at the term's start.
That also restores the exact cursor in the test of the stored sets. One test scrubs during its pause, and uses the pause alone, as all random runs do. 1,000 seeds passed.
