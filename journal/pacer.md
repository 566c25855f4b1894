# A pacer without a floor

## Problem

The first pacer set a rate, with a default floor of 800 MB/s. On a 200 Mbit/s link its queued reads delayed the checkpoints until
requests failed and the controller lost its lease (`tests/e2e/test_slow_link.py` fails on `5d944cb`). A lower floor did not help, because
one window of 512 KiB on eleven members already occupies that link for a quarter of a second. On a saturated set the floor was missed, and
`status` still named it.

## Design

The pacer limits the bytes in flight on each disk, and derives the window size from that limit.

| Question | Chosen | Rejected |
|---|---|---|
| What measures the queue | The windows' own duration, against that of a single row | Probe reads: a drive answers them from its cache. Not built. |
| What a share is | A third of the bytes that the disks transfer, which needs no estimate of the capacity | A share of the idle rate, which a rebuild that starts under load never sees. Not built. |
| When tenants are harmed | p99 above the goal, and p90 above 1.5 times its baseline | The p99 against its baseline. A baseline of a few dozen samples is too low, and the limit drifted to its minimum. |
| How the baseline follows the load | One row in flight for a sixtieth of the time | Only before the rebuild: a stale baseline left a light load at 26 ms instead of 7 (simulator). |

In the simulator, as a fraction of the bottleneck:

| Load | Shared link | The same with 5 ms of latency | Slow disks |
|---|---|---|---|
| None | 0.90 | 0.87 | 0.89 |
| 32 clients that saturate it | 0.35 | 0.35 | 0.33 |

## Each change by itself

Single runs of `ecvol-bench run --disk-size 2GiB --healthy 2s --cycles 4s --duration 3s --skip-read-back` on 32-vCPU AVX2 hosts that ran nothing else.
The same build varied by 30% in rate and by a factor of two in p99, so **only the rows in bold show a gain.** A rebuild lasts 0.5 to 2 s here, so
the search for the limit counts far more than on real disks.

| Change | Measure | Without | With |
|---|---|---|---|
| Turns of whole TCP segments | Uniform load, GB/s | 0.74; 0.88 | 0.73; 0.76, 0.87, 0.99 |
| Windows of 1 MiB and turns of 256 KiB (not kept) | The same | 0.75; 0.99, 1.05 | 0.67; 0.89, 0.96 |
| Five destage threads and 13 rebuild threads (not kept) | The same; rise of the backlog | 0.87; 11 MiB | 0.69; 65 MiB |
| **As many writes of zeros in flight as windows, not four** | Idle rebuild, GB/s | 2.09; 1.92 | 2.26; 2.21 |
| The limit split among all workers, not into four windows (with the row above, on different hosts) | Uniform load; 4,000 writes/s, GB/s | 0.42; 1.96 | 0.60; 2.25 |
| Foreground threads take windows by their CPU time left | 4,000 writes/s: GB/s, write p99 | 1.99, 1.5 ms | 1.96, 1.3 ms |
| **Twice the share on a saturated set** (with the shared group commit) | `saturated`, GB/s | 0.30, 0.31 | 0.61 |
| **The budget for hedged reads** | Simulator: blocks read for each request of a burst | 3.8 | 1.65 |
| The same | `read_bursts`, write p99 | 231 ms | 264 ms |
| Polling only after short waits | Cores of the set at 4,000 writes/s; write p50 | 12.4; 205 µs | 10.7; 229 µs |
| A long wait costs four poll credits, not one (different hosts) | Controller cores at 2,000 writes/s; target 0.3 | 0.73 | 0.62; 0.56 with 16 credits |
| No window in a burst that follows a pause (removed by the commit "Remove the pause in bursts") | `bursts`: GB/s at write p99 in ms | 0.88 at 36 | 0.57 at 51; 0.43 at 49 |

The tail of `bursts` stays when no window runs in them, so it probably comes from the degraded set's own load. `read_bursts` overloads the set without a rebuild too (155 to 168 ms), so hedging is not its main cause on this host.

## Against `5d944cb`

One sitting, with checksums and the shared group commit:

| Scenario | `5d944cb` | New |
|---|---|---|
| Uniform load: GB/s at write p99 in ms | 0.73 at 2.0; 0.85 at 1.4 | 0.76 at 6.0; 0.87 at 2.5; 0.99 at 2.4 |
| Idle rebuild, GB/s | 2.68 | 2.34 |
| `bursts` | 0.79 at 3.5 | 0.88 at 36 |

On a later host, the skewed load reached 1.26 GB/s at 1.5 ms. While that host took a quarter of a CPU, the uniform load reached 0.57 GB/s at 12 ms, and
`cpu_gaps` 0.39 GB/s at 90 ms.

**The target of 2.2 GB/s is missed, and the pacer is not what limits the rate:** with a latency goal of 1 s it was 1.05 GB/s. A profile of the uniform
load during a rebuild, with checksums and before the shared group commit, shows why. Cores:

| Threads | CPUs | Send | Receive | Arithmetic and checksums | Other work | Polling |
|---|---|---|---|---|---|---|
| Foreground | 8 | 3.8 | 1.2 | 0.3 | 2.9 | 0.3 |
| Destage | 6 | 1.8 | 0.5 | 1.2 | 2.1 | 0.3 |
| Disks | 12 | 4.0 | 1.6 | | 2.3 | 2.2 |
| Rebuild | The disks' | 0.4 | 1.1 | 0.5 | 0.4 | 0.3 |

The tenants' own work takes about 21 of the 26 CPUs, and a rebuilt GB/s costs about 5.

## Light loads

A step of the limit once had full weight from 30 requests in both directions. With about 20 requests in an interval, many intervals contain no slow one
by chance, and the limit drifted up. An increase now has full weight from 100 requests, so intervals with at least that many are not affected. In the six
runs of `SlowHardwareTest.LightLoad*` on the shared link, the p99 fell from 0.85–1.07 of the test's limit to 0.76–0.93, and the rebuild's share of the link
from 0.79–0.84 to 0.77–0.83. With slow disks that share fell from 0.47–0.64 to 0.43–0.62.

The test still failed for about one seed in ten. A trace showed the cause in the search, not in the steady state: it read the durations of windows that had
started under the previous limit, quadrupled twice too often, and needed a second to return. In the simulator, each row including the previous ones:

| Change | Shared link: worst p99, as a fraction of the test's limit | Fast disks: median p99 with the search, ms |
|---|---|---|
| The tenants' mean latency as a further signal, with the quantiles' weight | 1.19 (72 seeds) | |
| Its full weight from 16 requests, and no quadrupling on slow hardware | 1.02 (72 seeds) | |
| Half the allowed increase, and no decrease while the windows hardly queue | 0.94 (144 seeds) | 3.4 |
| Those rules up to 10,000 requests/s | | 3.3 |
| Beside tenants the search only doubles, and waits for a window of the new limit | | 1.5 |

The third row also raised the worst rate on the long link from 0.31 to 0.50 of the bottleneck. The rate on the fast disks stayed above 0.77.

## Wrong guesses

- That the windows which start and end within one interval are a fair sample. They are the fastest, and understated the delay by a factor of three.
- That a window's duration is mostly queueing. One thread receives and decodes all of it, so few large windows need more bytes in flight for a rate.
- That the search may restart whenever the limit reaches its minimum. With few requests it overshot each time.
- That the gaps between bursts are idle. The destage of the burst runs in them.

## Not built

Receiving large writes directly into the disk's mapped file. It would save one copy of an eleventh of the rebuild's bytes, and a lost connection
would tear a sector, which the disk's contract forbids.

## One set of rules for local and remote disks

The pacer spaced its reads only on local drives, and allowed six windows for each thread there and two elsewhere. It now spaces all reads and allows four. Only the largest window, which it gets as an input, still depends on the transport.
The stand-in under the uniform load, by [this method](idle-decoding.md#method), as GB/s; write p99 in ms:

| Variant | Emerald Rapids | Zen 3, with up to 0.3 CPUs of steal and before the even home write rounds |
|---|---|---|
| Two windows, no spacing | 2.13, 1.86, 1.79, 1.86, 1.55; 1.64, 1.31, 1.21, 1.11, 1.28 | 0.83, 0.64; 2.8, 2.6 |
| **Four windows, spaced** | 2.24, 2.35, 1.80, 1.70, 1.63; 1.03, 0.93, 1.21, 1.00, 1.18 | 0.89, 0.83; 2.8, 2.6, with each disk pinned to a CPU |

The spacing exposed a weakness in the simulator: a measurement of the baseline with 15 requests was discarded, and a stale baseline then lasted for another 4 s. A measurement now waits up to 100 ms for 16.

## The goal and the sockets

The controller's own write p99 was 0.70 to 0.85 of the clients' on Emerald Rapids, and about 0.65 on Zen 3. So a pacer that steered to the goal let the clients miss it.
It now steers to three quarters. On local drives that [cost no rate](idle-decoding.md#each-change-by-itself). The stand-in then had 1.94, 2.27, 1.73, 1.40 and 1.75 GB/s at 0.87, 0.90, 0.97, 1.00 and 0.90 ms, in turn with the table above.
Allowing only 1.3 times the baseline gained nothing further.

## A set that is saturated before the rebuild

A backlog suspended the share for its first 36 s, so a short rebuild or catch-up on a saturated set ran at 0.05 GB/s, although no suspension could clear that backlog.
After 2 s of backlog without any window, the share now begins in force. During a backlog it is twice as large, because it is suspended for the other half of the time.

| `saturated` on Zen 3, one rebuild each | GB/s | Of the idle rate | Writes/s |
|---|---|---|---|
| Local drives, the former share in force; with the emulator's sequential copy | 0.38 | 0.15 | 300,000 |
| Twice that share | 0.58 | 0.22 | 265,000 |
| Three times | 0.62 | 0.23 | 290,000 |
| **The present rule**, on the unchanged bed, with up to 1.2 CPUs of steal | 0.62, 0.61 | 0.30 | 242,000 |
| The present rule on the stand-in | 0.22 | 0.10 | 275,000 |

**A rebuild of over 36 s averages half of these rates, and the stand-in misses the quarter even at first.** Why it stays below its share there was not traced.
A share that is never suspended would let the queues of an open-loop load near the set's capacity grow for the whole rebuild.

## A share that is never suspended

The rule above left a long rebuild 1 to 2.4% of its idle rate for half of the time. The question was what the tenants gain from that. These are single rebuilds of 1 to 3 s on disks of 1 to 2 GiB,
on a Xeon without steal, beside 4,800 outstanding writes of 4 KiB, with the suspension switched off:

| Guaranteed bytes for each byte of the tenants' | Local drives: of the idle rate; writes/s | Stand-in |
|---|---|---|
| 0.5 | 0.20; 292,000 | 0.17; 294,000 |
| 1 | 0.34; 274,000 | 0.27; 283,000 |
| No limit but R4 | 0.51; 268,000 | 0.38; 281,000 |

**Yielding gains the tenants 4 to 9%,** so the suspension was deleted. No window waited long for a fence (about 1 ms) or was limited by its settlement. The traces showed four other causes:

- A small journal throttles the writes without a backlog, so the latency target held the rebuild at the small share. Saturation is now told by the tenants' queueing too.
- The read spacer follows the past rate and delays a window by up to 8 ms, and the limit swung between 0.1 and 10 MiB. It is off on a saturated set. Its gain was not measured by itself.
- A share of the bytes is too small where CPUs are scarce. With 8 CPUs, a ratio of 1.25 was met exactly and gave 0.18 to 0.21 of the idle rate.
- With local drives all 40 windows waited on the rebuild threads, which take the batches of a destage that is behind.

| Step, each including the earlier ones | Local drives | Stand-in | Stand-in on 8 CPUs: small writes; mixed; 1 MiB writes |
|---|---|---|---|
| A ratio of 1 on a saturated set, without the spacer | 0.27 | 0.30 | |
| 1.25 | 0.29 | 0.33 | 0.21; 0.18; 0.20 |
| Windows may always queue for three latency goals, and destage threads take them | 0.30; 0.32 at queue depth 512; 0.35 with reads | 0.36; 0.29 at depth 512 | 0.39; 0.32; **0.24** |

With a ratio of 1, saturating reads and 1 MiB requests already left 0.45 to 1.0. On a modelled link of 500 MB/s the rebuild kept 0.49 to 0.91, and the longest 1 MiB write took 4.2 s with 384 outstanding.
In the simulator it keeps 0.42 to 0.79 of a link, a disk's bytes or its operations, and the tenants keep about half of their rate.

| Not chosen | Reason |
|---|---|
| Each window goes to the thread with the fewest, on a saturated set | 0.32 against 0.31 on local drives, at 308,000 writes/s against 352,000. With foreground threads too, the stand-in fell to 0.27. |
| A credit, which a fast rebuild earns and a backlog spends | Not built. A load that saturates the set in the middle of a rebuild would stop it until the credit is spent. |
| The rebuild grows until the tenants have lost a third of their rate | Not built. It needs no model of the resource, but would keep an open-loop load near the set's capacity in an overload. |

Alternating runs of 34a54b42 and this code, with local drives of 2 GiB, on an EPYC whose host withheld 0.6 to 0.9 CPUs, except in the last run:

| | Before | After |
|---|---|---|
| `saturated`: of the idle rate | 0.33, 0.31, 0.31, in the half of the time with a share | 0.36, 0.38, 0.43 |
| Its writes/s, thousands | 248, 254, 275 | 239, 244, 266 |
| The uniform load: GB/s at write p99 in ms | 0.29 at 3.8; 0.51 at 2.5; 0.48 at 2.3 | 0.48 at 3.0; 0.53 at 2.4; 1.31 at 1.2 |
| The same on the stand-in, on the quiet Xeon | 1.27 at 2.5; 1.82 at 3.1 | 1.62 at 2.8; 1.69 at 2.6 |

No rebuild here lasted for more than 7 s, so only `PacerShareTest` shows the share over 100 s.

**The latency target is what stands in the main job's way on a busy host.** With under one withheld CPU the rebuild ran at about a third of its quiet rate, before and after. A probable cause, not traced: the rule for the slowest 2% of the requests
blames the rebuild for a tail that the baseline has too. [That is now subtracted](#a-tail-that-the-baseline-has-too).

## The cost of the raised share

A fixed ratio of 1.25 [sustained the saturation of a link](bugs/raised-share-sustains-saturation.md). If a byte of a window displaces c bytes of the tenants, a ratio of 0.5 / c gives the rebuild a third of the scarce resource.
The pacer measures c as the tenants' loss over the windows' gain, while it raises the ratio by 0.75 for a second. A simulated link of 25 MB/s, which carries 385 writes/s without a rebuild, three seeds each:

| Variant | Writes/s of an offered 260 | Rebuild's part of the link | Verdict |
|---|---|---|---|
| The fixed ratio | 141 to 147 | 0.60 to 0.68 | |
| A backlog counts as saturation only once it throttles writes | The same, about a second later | The same | No gain. Queued requests also start the saturation. |
| One measurement, repeated after 10 s only if it lowered the ratio | 180 to 211 | 0.40 to 0.51 | A reference from a slower link was never replaced. One from a filling cache left the rebuild 0.25 to 0.29 for 10 s. |
| The same for three eighths of the resource, repeated after 2, 4, 8 and 16 s | 170 to 199 | 0.43 to 0.55 | A load of 185 stayed throttled. |
| **Repeated after 2 s until two results agree, and then every 17 s** | Over 0.7 of the offered rate (asserted) | 0.3 to 0.5 (asserted) | Chosen |

Measuring by a lower share was not built, because it would break the quarter of the idle rate for that second.

On real programs the measured ratio stayed at 1.25. One run of `saturated` each on a quiet Zen 3, before and after: 0.42 and 0.43 of the idle rate on local drives, **and only 0.17 and 0.20 on the stand-in.**
The windows there had about 0.9 bytes for each byte of the tenants, whatever the ratio asked for. What holds them back was not traced.

## A tail that the baseline has too

The pacer now measures the share of slow requests together with the baseline, and subtracts it. `cpu_gaps` on local drives of 2 GiB, with the rule switched between the rebuilds of one controller, on three Zen 3 hosts:

| Steal, CPUs; rebuilds of each variant | Without: median GB/s (range); median write p99, ms | With it |
|---|---|---|
| 0.3 to 0.4; 3 | 0.43 (0.36 to 0.97); 5.1 | 0.81 (0.69 to 1.00); 5.4 |
| 0.12; 9 | 0.88 (0.34 to 1.09); 5.1 | 0.76 (0.47 to 0.98); 5.2 |
| 0.02; 11 | 0.95 (0.48 to 1.13); 4.85 | 1.02 (0.86 to 1.11); 5.0 |

**The gain is small:** the mean rose from 0.79 to 0.89 GB/s, and 2 of 23 rebuilds stayed below 0.6 GB/s, where 7 did. The p99 is 0.1 to 0.3 ms higher. The overloaded stand-in had 0.6 GB/s either way. No faster processor was measured.
