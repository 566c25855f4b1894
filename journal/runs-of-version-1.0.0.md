# Runs and measurements of version 1.0.0

Every run behind the figures of the first release, with its commit and its machine. The pages under `docs/` have the methods,
the limits and the current figures.

## Fault campaigns

Commit 9354259, release build, unless another commit is named. Each run had its own 8-vCPU AMD EPYC virtual machine, and its disks were files in `/dev/shm`.
No run of an unmodified build returned wrong, stale or lost data. All 19 campaigns passed. **The recording across machines, of an earlier commit,
had two late replies.** No campaign keeps a disk failing every session until a spare replaces it; only the [simulator](../docs/simulator.md) tests that.

#### Random faults

All 19 runs used `--faults 255`, and each passed `ecvol check` and the read-back without p disks. They also
sent 354,867 write-zeroes and 176,587 trims. The three with `--spare-timeout` activated 51 spares.
"Pinned" adds the production defaults that a local cluster turns off:
`--controller-argument=--set=resources.pin_threads=true --controller-argument=--set=resources.background_poll_duration=200us`.

| Options | Set | Faults | Kills of the active controller | Reads | Writes | Slowest reply | Violations |
|---|---|---|---|---|---|---|---|
| `--seed 9303 --data 10 --disk-size 128MiB` | 10+2 | 266 | 50 | 171,486 | 161,070 | 3.38 s | None |
| `--seed 9601 --data 2 --parity 1 --volumes 2` | 2+1 | 255 | 71 | 94,496 | 89,416 | 3.38 s | None |
| `--seed 9602 --data 2 --parity 1 --volumes 2 --rate 4000 --max-request-size 1MiB` | 2+1 | 261 | 56 | 850,792 | 895,127 | 3.38 s | None |
| `--seed 9603 --data 3 --disk-size 128MiB --volumes 3` | 3+2 | 258 | 51 | 118,048 | 111,796 | 3.38 s | None |
| `--seed 9604 --data 3 --disk-size 128MiB --volumes 3` | 3+2, pinned | 260 | 61 | 121,612 | 115,974 | 3.39 s | None |
| `--seed 9605` | 4+2 | 263 | 53 | 156,341 | 148,914 | 3.46 s | None |
| `--seed 9606` | 4+2, pinned | 257 | 55 | 166,116 | 157,803 | 3.38 s | None |
| `--seed 9607 --rate 4000 --max-request-size 1MiB` | 4+2, pinned | 269 | 58 | 1,436,674 | 1,514,360 | 1.01 s | None |
| `--seed 9608 --data 10 --disk-size 128MiB` | 10+2, pinned | 255 | 63 | 164,051 | 153,067 | 3.38 s | None |
| `--seed 9609 --data 10 --disk-size 128MiB --volumes 8 --rate 2000 --max-request-size 1MiB` | 10+2 | 261 | 58 | 1,172,399 | 1,198,925 | 3.38 s | None |
| `--seed 9610 --data 4 --parity 3 --disk-size 128MiB` | 4+3 | 257 | 46 | 147,607 | 142,642 | 3.38 s | None |
| `--seed 9611 --data 5 --parity 3 --disk-size 128MiB --rate 4000 --max-request-size 1MiB` | 5+3 | 258 | 40 | 701,577 | 698,379 | 3.38 s | None |
| `--seed 9612 --volumes 1 --rate 50 --large-write-interval 300ms` | 4+2 | 267 | 33 | 8,561 | 5,806 | 3.39 s | None |
| `--seed 9613 --data 10 --disk-size 128MiB --volumes 1 --rate 50 --large-write-interval 300ms` | 10+2, pinned | 266 | 55 | 9,293 | 5,913 | 2.67 s | None |
| `--seed 9614 --data 2 --parity 1 --volumes 1 --rate 50 --large-write-interval 300ms` | 2+1 | 266 | 60 | 9,773 | 6,934 | 3.39 s | None |
| `--seed 9615 --data 4 --parity 3 --disk-size 128MiB --volumes 2 --rate 100 --large-write-interval 1s` | 4+3 | 257 | 52 | 22,674 | 17,380 | 2.80 s | None |
| `--seed 9701 --spare-timeout 2s` | 4+2 | 256 | 39 | 168,202 | 165,484 | 3.38 s | None |
| `--seed 9702 --data 10 --disk-size 128MiB --spare-timeout 2s` | 10+2 | 260 | 51 | 177,504 | 168,715 | 3.38 s | None |
| `--seed 9703 --data 2 --parity 1 --volumes 2 --spare-timeout 2s` | 2+1 | 266 | 52 | 98,805 | 95,339 | 3.38 s | None |
| Total | | 4,958 | 1,004 | 5,796,011 | 5,853,044 | | |

The sanitizer builds of commit 07aa809 ran on 4+2 with `--faults 60 --rate 200 --max-request-size 8MiB`:

| Build | Seed | Faults | Reads | Writes | Slowest reply | Violations and sanitizer reports |
|---|---|---|---|---|---|---|
| ASan and UBSan | 9801 | 62 | 26,328 | 21,522 | 0.19 s | None |
| TSan, with `tests/tsan-suppressions.txt` | 9802 | 62 | 25,897 | 22,019 | 0.93 s | None |

On commit 4c460d6 with an `ecvol-disk` that was changed to ignore FUA, `--seed 9500 --faults 60` fails with `unreadable_data` and `service_not_resumed`.

The rebuild threads rebuild only above 10,000 requests per second, so only the runs with a `--rate` of 2000 or more can cover them.

**The 5 s reply bound needs CPU time.** The campaign applies it under overload too, although the [promises](../docs/promises.md) exempt that,
and it does not count starved disk processes as unreachable. On a busy machine it can therefore report `late_reply` or `unexpected_error`.

#### Streams of large writes

Small writes keep a volume from offloading its large ones, so the campaign offloads few records. A separate client, which shares no code with
`ecvol-bench`, kept 32 requests of 520 KiB to 32 MiB in flight to one volume, and compared every range before it overwrote it. The faults were
kills and pauses of up to p + 1 disks and of the active controller, kills of both together, and kills of every process. The controllers had default settings.
The slowest reply leaves out requests that overlap a pause of the controller.

| `ecvold` | Set | Faults | Writes | Written | Offloaded records | Slowest reply |
|---|---|---|---|---|---|---|
| Release, commit 1d3f5c6 | 10+2 | 102 | 45,346 | 80 GB | 274,907 | 3.53 s |
| Release, commit 1d3f5c6 | 4+2 | 92 | 54,231 | 96 GB | 334,580 | 3.60 s |
| Release, commit 1d3f5c6 | 2+1 | 106 | 63,411 | 108 GB | 377,286 | 3.54 s |
| Release, commit 4c460d6 | 4+3 | 57 | 31,351 | 54 GB | 190,854 | Under 5 s |
| ASan and UBSan, commit 4c460d6 | 4+2 | 56 | 16,958 | 28 GB | 91,432 | 3.40 s |
| TSan, commit 4c460d6 | 4+2 | 56 | 2,530 | 4 GB | 13,022 | 4.27 s |

No run had a wrong byte, a partly visible write, an error while the only fault was the loss of up to p disks, or a sanitizer report.
Each passed `ecvol check` and a
read-back without p disks. On commit 4c460d6 with disks that ignore FUA, the same client found 78 wrong ranges.

#### Across machines

One recording of commit 4c460d6 used the 10+2 set and the load of [limits](../docs/limits.md), with 22 faults: 2 pauses, 11 partitions, 8 power
losses and a destroyed disk. Its 787,000 successful requests had no violation of P1, P2, P3 or P5, and `ecvol check` passed. A takeover
stopped writes for 1.2 to 1.8 s.

**It failed with two `late_reply`.** Two 1 MiB reads of the final read-back took 5.03 and 5.22 s, with no injected fault. The network lost
packets while the read-back and a rebuild saturated it, and one TCP connection from the controller to the proxy spent 4 s in retransmission
backoff with the replies in its send queue ([journal](history-checker.md#the-check-of-4c460d6)).

#### Long rebuild

These runs are of earlier commits, on a shared 32-core AMD EPYC virtual machine: 4+2 with `--disk-size 512MiB`. No run had a violation, and no checkpoint moved back.

| Commit | `--rebuild-duration` | Requests per second | Controller kills | Replacement kills | Peak resident memory, second and third quarter |
|---|---|---|---|---|---|
| e7f4cad | 31m | 600 | 35 | 53 | 691 and 731 MiB |
| 1a5ddb5 | 31m | 600 | 27 | 61 | 660 and 731 MiB |

Checking the 103 MB history of a 31-minute run takes 8 s and 81 MiB.

Resident MiB of one controller process of commit 8a2595c, during a rebuild capped at 128 KiB/s under `history record` on four
volumes:

| `--rate`, `--large-write-interval` | Minute 0 | 2 | 5 | 10 | 14 | 18 | 22 |
|---|---|---|---|---|---|---|---|
| 150, 60s | 643 | 707 | 750 | 831 | 844 | 844 | 855 |
| 1000, 5s | 664 | 904 | 909 | 918 | 935 | 937 | 937 |

The block pool stays at its reserved 512 MiB, and the rest is heap. The heap grows in steps that become rarer, and sooner under
the heavier load. That fits the payload buffers that each thread keeps, up to 160 MiB, and not a leak per request. The heavier
run stayed between 936 and 938 MiB from minute 16 on. The lighter one was still growing, below that level.

## Simulator

| Command | Commit | Result | Time |
|---|---|---|---|
| `ecvol-simulate --seeds 1-200000`, split over 19 8-vCPU AMD EPYC machines with `--jobs 8` | 9354259 | All 200,000 passed | 120 to 189 s for about 10,500 seeds |
| `scripts/mutate`, on one 32-vCPU machine | 9354259 | 60 of 60 mutations detected | About 7 min |

No check of the random runs bounds the time until a spare replaces a disk that [fails every session](../docs/configuration.md#when-a-disk-is-given-up).
Only `FailingDiskTest` and `FullDiskTest` do ([journal](history-checker.md#the-check-of-9354259)).

Rarer failures may remain. A change to the engine changes the runs, so a seed may then no longer reproduce its failure.

The counts below are of all 200,000 seeds. The sets are too small to overflow the state log; `JournalTest.DirtyRowLogOverflowLosesNoRow`
covers that.

| Group | Counts |
|---|---|
| Geometries | 10+2 15,275, 2+1 46,275, 3+2 60,988, 4+1 15,409, 4+2 31,240, 4+3 15,379, 5+4 15,434 |
| Faults | add_excess_media_errors 109,501, add_media_errors 55,199, blank_disks 64,397, corrupt_block 28,952, crash_any_controller 8,205, crash_controller 303,488, crash_during_recovery 93,851, cut_controller_off 47,951, fill_disk 29,800, flap_disk 59,794, interrupt_disks_in_turn 54,888, interrupt_long_copy 15,392, interrupt_more_than_p_disks 47,735, interrupt_one_disk 266,645, interrupt_p_disks 31,690, kill_disk_with_spare 53,938, kill_disks 122,715, lose_all_power 55,832, pause_controller 48,488, replace_working_disk 68,665, reset_connections 83,895, restart_controller_cleanly 25,421, roll_disk_back 65,932, set_disk_offline 58,294, slow_disk_down 59,091, swap_addresses 28,639 |
| Disks | cut_offs 199,929, late_writes 666,946, one_way_cut_offs 199,353, pauses 200,639, power_losses 399,930, torn_reads 3,457,905 |
| Operator | add_spare 100,584, copy_disk 66,489, overwrite_bad_block 48,670, pause_rebuild 32,141, replace_disk 156,012, replace_disk_failed 19,983, start_scrub 28,777, start_standby 23,697 |
| Volumes | create 1,647,260, delete 1,014,677, resize 667,044 |
| Engine | absences 854,944, allocated_extents 13,379,670, caught_up_rows 15,642,450, checkpoints 72,675,617, completed_copies 51,707, copied_records 1,818,398, corrupt_rows 28,953, decoded_reads 48,112,738, decoded_records 522,345, deferred_rows 3,349,402, depositions 81,662, discarded_partial_requests 10,835, disconnects 1,438,223, empty_disks 67,052, evictions 4,267, fenced_rows 5,817,127, freed_extents 7,442,036, full_rows 45,865,028, hedged_reads 3,081,643, journal_space_waits 11,525,710, media_errors 1,823,028, mirrored_records 260,507,183, moved_disks 22,803, offloaded_records 67,267, omitted_home_writes 38,391,473, partial_block_writes 33,567,571, read_modify_write_rows 76,906,033, rebuilt_rows 30,899,487, reconstruct_write_rows 98,206,572, recovered_records 8,528,078, recovery_waits 3,154, repeated_home_writes 2,536,054, replacements 373,671, replayed_intents 2,555,275, request_timeouts 1,381,831, resent_fragments 13,410,188, resynchronizations 709,511, scrubbed_rows 11,793,275, spare_activations 43,430, stale_disks 39,814, state_log_compactions 464, state_log_overflows 0, takeovers 1,086,958, throttled_writes 14,071,154, undecodable_rows 262,541, wide_records 20,608,301, zeroed_rows 20,515,341 |

## Real size, several machines and a fleet

### The real geometry

Measured on 8-vCPU AMD EPYC virtual machines with 32 GiB, each running the disks, the controller and the clients. The disks
are sparse files in tmpfs (`ecvol cluster up --disk-size 7680GB`), which zero a hole at once. Volumes cover the capacity, and
each connection writes and reads one block. Times include starting `ecvol`, about 25 ms. Machines differ by up to a factor of two.

| | 10+2 × 7.68 TB | The same at the limits | 20+4 × 30.72 TB |
|---|---|---|---|
| Volumes; connections | 1,000; 2,000 | 4,096; 8,000 | 1,000; 2,000 |
| Runs | 2 | 1 | 3 |
| `format` | 0.4 s | 0.4 s | 2.2–3.2 s |
| Start after a clean stop | 0.25 s | 0.27 s | 0.26–0.32 s |
| Start after SIGKILL, with the 0.75 s lease | 1.0 s | 1.0 s | 1.0–1.1 s |
| `status`; `volume list` | 33 ms; 40 ms | 38 ms; 61 ms | 37 ms; 42 ms |
| `volume create`; `volume delete`, each | 29 ms; 33 ms | 29 ms; 32 ms | 29 ms; 33 ms |
| Peak resident memory | 209 MiB | 231 MiB | 235–252 MiB |
| Rebuild with no allocated extent | 0.5–0.7 s | 0.4 s | 1.3–1.7 s |
| Rebuild with 10 extents (80; 80; 320 MiB a member) | 0.5 s | 0.9 s | 2.2–3.3 s |
| Rebuild with 100 extents | 1.3–1.5 s | 1.7 s | 17–18 s |
| Rebuild with 10 extents and 3 ms of disk latency | 3.5–3.8 s | 4.1 s | 15–16 s |

With all 915,000 extents of the 10+2 set allocated, by one 4 KiB write each (four runs):

| Measure | Result |
|---|---|
| Allocating them | 28–32 s |
| Peak resident memory during that; after a restart | 251–553 MiB; 131–180 MiB |
| Start after a clean stop; after SIGKILL | 0.24–0.38 s; 1.0–1.4 s |
| `status`; deleting one 76 GB volume until its space is free | under 50 ms; 0.3–0.4 s |
| Deleting 899 volumes (69 TB) until their space is free | 74–100 s |

The main load, uniform over the whole 76.8 TB, with a read for every three writes and a final read-back without two members:
`ecvol-bench run --scenarios large_set --duration 60s --writes-per-second RATE`, three runs each. No block was wrong and no
request failed. Most writes also allocate an extent, and each one allocates tmpfs pages, so the disk processes use more CPU than
the controller. This machine saturates near 30,000 writes/s; on the [benchmark's](../docs/benchmark.md) 32 cores the set holds the full 150,000.

| Writes/s | Time that memory allows | Write p50; p99 | Amplification | Controller cores | Peak memory |
|---|---|---|---|---|---|
| 10,000 | 48 s | 1.2–3.5 ms; 6–15 ms | 11.2–12.9 | 2.1 | 0.18 GiB |
| 20,000 | 24 s | 9–15 ms; 82–107 ms | 8.2–8.6 | 2.5 | 0.19 GiB |
| 40,385 (overload) | 12 s | 2.4–5.5 s; 6–10 s | 5.4–7.5 | 2.7 | 0.5–1.1 GiB |

In one run each: a member that missed 20 s of 15,000 writes/s (293 MiB of scattered rows) caught up in 9.9 s under that load, and
a controller killed with a backlog of 311 MiB was healthy 1.3 s after its restart.

### Across machines

A 10+2 set with a spare ran on 2-vCPU AMD EPYC virtual machines, one 2 GiB file on ext4 each. The two controllers, two clients and
HAProxy with [haproxy.cfg](../packaging/haproxy.cfg) each had a 4-vCPU machine. `ecvol-bench history record --fill --read-back` sent
2,000 requests/s of up to 32 MiB to eight 512 MiB volumes. One member was replaced repeatedly, at a cap of 20 MB/s, so most faults
overlapped a rebuild. The network is tunnelled, and its speed varies between runs: the idle round trip is 2 ms, and the median on a
controller's busy connections was 12 to 30 ms. With four CPUs a controller does not pin its threads, so these runs do not cover that.

| Kind | Faults in each recording |
|---|---|
| Power loss | Of one disk, the replacement, all disks, either controller, the proxy, and of all these at once |
| Disks | Machine destroyed, with a spare taking over; machine replaced by an empty one; 50 I/O operations/s; a working disk copied |
| Partitions | Two-way and one-way between one or both controllers and all or some disks; each controller with half of the disks; controllers and proxy |
| Network | Up to 600 ms of delay and 20% loss on one disk; 15 ms on all; loss, reordering and duplication at the controllers |
| Others | Paused controllers; clock steps of three hours on the controllers and of a day on a disk |

| Commit | Requests | Slowest reply | Violations | `ecvol check` |
|---|---|---|---|---|
| 167bb1c | 919,000 | 4.42 s | None | Passed |
| 42e5a05 | 971,000 | 3.73 s | None | Passed |
| dd2deb0 | 926,000 | 3.44 s | None | Passed |
| 4c460d6, with [other faults](../docs/fault-campaign.md) | 787,000 | 5.22 s | Two late replies, in TCP's retransmission backoff | Passed |

**The 5 s bound for 32 MiB requests needs spare capacity on the controller's link.** A rebuild keeps a [share](../docs/configuration.md#pacer) of that link.

Recordings of earlier commits, some with late replies that led to fixes, are in the [journal](real-size-and-machines.md). None had wrong,
stale or lost data.

| Takeover | Longest time without an acknowledged write, through HAProxy, in the first three recordings |
|---|---|
| Power loss of the active controller | 1.3–1.4 s |
| The same, with 600 ms of delay on a disk that is in sync | 1.4–1.7 s |
| Paused active controller | 1.2–1.4 s |
| Active controller cut off from all machines, or from the disks in one direction | 1.1–1.5 s |
| Active controller cut off from more than p disks | Up to 2.0 s |

Of that, `engine.lease_duration` is 0.75 s. If two standbys start together, one preempts the other, which costs up to one more lease.
In one recording, 20% packet loss on a disk stalled writes for 3.2 s.

**A client that is cut off gets late replies.** Two cuts of 8 s, 5 s apart, delayed 749 replies to one client by up to 41 s,
because TCP's retransmission timers had backed off. The other client's slowest reply in that recording took 3.3 s, and
neither saw wrong data. A client that must not wait needs its own timeout, after which it reconnects.

### A fleet

27 sets of 10+2 × 128 MiB, 378 processes, ran on one 8-vCPU machine with about 180 MiB for each controller. `ecvol fleet status`
answered in 41 to 67 ms. It showed five concurrent rebuilds and a degraded set, and a paused controller as `unknown` after its
5 s timeout. Every set passed `ecvol check` afterwards.

`tests/e2e/test_scale.py` repeats both geometries with two volumes, the 2,000 connections, and a fleet of four sets.
`tests/simulator/network_test.cc` covers the round trip, the partial partitions and the time of errors, and
`pacer_test.cc` the rebuild's rate under load.

## Comparison with Vitastor

The tables below list every run. "Steal" is the steal time from `/proc/stat` during the case, in CPUs out of 32.

### Healthy

#### Queue depth 1

| System | Run | IOPS | p50 / p99 / p99.9, ms | Steal |
|---|---|---|---|---|
| ecvol | 1 | 7,457 | 0.12 / 0.37 / 0.62 | 0.02 |
| ecvol | 2 | 8,409 | 0.11 / 0.28 / 0.47 | 0.00 |
| ecvol | 3 | 6,288 | 0.12 / 0.99 / 2.54 | 0.30 |
| Vitastor | 1 | 372 | 2.51 / 5.80 / 8.29 | 0.26 |
| Vitastor | 2 | 441 | 2.21 / 3.72 / 7.44 | 0.06 |
| Vitastor | 3 | 485 | 2.06 / 2.67 / 4.95 | 0.01 |

#### 15,000 IOPS offered

| System | Run | IOPS | p50 / p99 / p99.9, ms | Steal |
|---|---|---|---|---|
| ecvol | 1 | 14,995 | 0.47 / 4.29 / 8.36 | 2.00 |
| ecvol | 2 | 14,995 | 0.17 / 0.67 / 7.63 | 0.04 |
| ecvol | 3 | 14,995 | 0.34 / 3.23 / 5.47 | 1.65 |
| Vitastor | 1 | 11,923 | 20.8 / 34.3 / 45.9 | 1.25 |
| Vitastor | 2 | 12,586 | 20.1 / 30.3 / 42.2 | 0.27 |
| Vitastor | 3 | 12,803 | 19.5 / 29.5 / 42.2 | 0.04 |

#### Peak: 8 jobs at depth 128

| System | Run | IOPS | p50 / p99 / p99.9, ms | Steal |
|---|---|---|---|---|
| ecvol | 1 | 83,897 | 11.6 / 19.0 / 32.6 | 0.07 |
| ecvol | 2 | 73,604 | 13.4 / 20.6 / 35.9 | 0.02 |
| ecvol | 3 | 70,013 | 14.5 / 24.0 / 41.2 | 0.55 |
| Vitastor | 1 | 17,830 | 55.3 / 105 / 133 | 0.97 |
| Vitastor | 2 | 19,132 | 51.1 / 98.0 / 126 | 0.17 |
| Vitastor | 3 | 19,061 | 51.6 / 98.0 / 125 | 0.03 |

#### Sequential write

Four jobs at depth 8 fill the new 15 GiB volume with 1,280 KiB writes.

| System | Run | MB/s | Steal |
|---|---|---|---|
| ecvol | 1 | 1,890 | 0.02 |
| ecvol | 2 | 1,760 | 0.02 |
| ecvol | 3 | 1,240 | 1.28 |
| Vitastor | 1 | 1,660 | 0.74 |
| Vitastor | 2 | 1,720 | 0.09 |
| Vitastor | 3 | 1,800 | 0.05 |

One foreground thread receives all connections of an ecvol volume, and that limits this job. Other threads copy, encode and
send its data ([profile and options](large-writes.md)). Many volumes together reach about 3 GB/s.

### Rebuild of one disk

#### 15,000 IOPS offered

| System | Run | Rebuild, MB/s | Seconds | IOPS | p50 / p99 / p99.9, ms | Steal |
|---|---|---|---|---|---|---|
| ecvol | 1 | 896 | 1.7 | 14,994 | 0.29 / 0.77 / 1.29 | 0.12 |
| ecvol | 2 | 818 | 1.9 | 14,993 | 0.31 / 0.84 / 1.53 | 0.15 |
| ecvol | 3 | 921 | 1.7 | 15,002 | 0.31 / 1.80 / 3.59 | 0.38 |
| Vitastor | 1 | 195 | 8.2 | 4,279 | 31.0 / 692 / 1,076 | 0.84 |
| Vitastor | 2 | 195 | 8.1 | 3,582 | 36.0 / 685 / 993 | 0.92 |
| Vitastor | 3 | 208 | 7.6 | 4,648 | 28.1 / 601 / 903 | 0.02 |
| Vitastor, unthrottled | 1 | 233 | 6.8 | 2,391 | 38.7 / 1,067 / 1,801 | 1.05 |
| Vitastor, unthrottled | 2 | 237 | 6.7 | 2,942 | 25.6 / 1,098 / 1,801 | 1.95 |
| Vitastor, unthrottled | 3 | 242 | 6.5 | 3,847 | 21.1 / 535 / 1,130 | 0.03 |

#### Without load

| System | Run | Rebuild, MB/s | Seconds | Steal |
|---|---|---|---|---|
| ecvol | 1 | 1061 | 1.5 | 0.04 |
| ecvol | 2 | 930 | 1.7 | 0.05 |
| ecvol | 3 | 982 | 1.6 | 0.05 |
| Vitastor, unthrottled | 1 | 199 | 8.0 | 0.28 |
| Vitastor, unthrottled | 2 | 208 | 7.7 | 2.60 |
| Vitastor, unthrottled | 3 | 199 | 8.0 | 0.03 |

#### Peak job, ecvol only

The job exceeds the pacer's latency goal, and the measured version then rebuilt at a fixed floor of 800 MB/s.

| System | Run | Rebuild, MB/s | Seconds | IOPS | p50 / p99 / p99.9, ms | Steal |
|---|---|---|---|---|---|---|
| ecvol | 1 | 754 | 2.1 | 67,794 | 14.2 / 24.8 / 30.0 | 0.36 |
| ecvol | 2 | 792 | 2.0 | 76,161 | 13.3 / 16.8 / 24.2 | 0.04 |
| ecvol | 3 | 791 | 2.0 | 79,491 | 12.8 / 17.7 / 32.2 | 0.02 |

### qemu-img, ecvol only

```sh
qemu-img convert -n -f raw -O raw SOURCE nbd://HOST:PORT/image    # SOURCE: 256 MiB without zero blocks
qemu-img bench -w -f raw -c 20000 -d 32 -s 4k -S 516k --pattern=165 nbd://HOST:PORT/image
```

Times include the start of the process. Each "Rebuilding" case starts with a rebuild of its own, and ends before it.

| Command | Set | Seconds, by run | Rebuilt at the end | Steal |
|---|---|---|---|---|
| `convert` | Healthy | 0.57; 0.49; 0.49 |  | 0.09; 0.02; 0.00 |
| `convert` | Rebuilding | 0.62; 0.65; 0.72 | 33%; 48%; 44% | 0.32; 0.03; 0.01 |
| `bench` | Healthy | 0.56; 0.48; 0.65 |  | 0.04; 0.00; 0.00 |
| `bench` | Rebuilding | 0.72; 0.59; 0.76 | 33%; 41%; 40% | 0.11; 0.03; 0.01 |

## Benchmark

**The headline target is missed, and the headline is not valid:** the rebuild reaches 0.9 to 1.1 GB/s, and the write p99 is 1.1 to
1.3 ms. The load and a rebuild at 2.2 GB/s would need about 28 of the set's 26 cores, mostly for loopback TCP.
[`journal/cpu-placement.md`](cpu-placement.md) has the profile, and with
[`journal/paired-measurements.md`](paired-measurements.md) the designs that were tried.

Three runs of `ecvol-bench run --runs 1 --duration 4s` at commit `07aa809`, on a virtual machine with 32 AMD EPYC vCPUs and
125 GiB that ran nothing else. No request failed, and none of 129 million checked blocks was wrong. Only `controller_loss`, which stops
the load after its first answered write, left requests unsent. The latency
floor's write p99 was 0.10 to 0.12 ms. The runs alternated with the [baseline](baseline.md), which ran
`--scenarios rebuild --healthy 4s --cycles 5s --skip-read-back`; the shorter cycles favour it, because its queues keep growing.
The set works near saturation, so a slower or busier host shows at once.
Other sittings gave 0.5 to 0.9 GB/s under the uniform load, and a host that takes several CPUs away overloads the set.

| During the rebuild | Target | Skewed | Uniform | Baseline, skewed | Baseline, uniform |
|---|---|---|---|---|---|
| GB/s | ≥ 2.2 | 1.11, 1.12, 1.25 | 0.80, 0.87, 0.95 | 0.22, 0.20, 0.21 | 0.20, 0.20, 0.20 |
| Write p99, ms | ≤ 1 | 1.11, 1.11, 1.05 | 1.41, 1.31, 1.31 | 3,690, 5,234, 5,637 | 10,468, 8,053, 8,455 |
| Write p99 while healthy, ms | | 0.85, 0.85, 0.80 | 0.90, 0.82, 0.82 | 2,684, 520, 2,348 | 4,160, 2,483, 2,113 |
| Their ratio | ≤ 1.5 | 1.31, 1.31, 1.31 | 1.56, 1.60, 1.60 | | |
| Read p99, ms | ≤ 2 | 0.9, 0.9, 0.8 | 1.3, 1.2, 1.2 | 3,690, 5,234, 5,637 | 7,247, 4,966, 5,368 |
| p99.9, ms | ≤ 5 | 2.8, 2.4, 1.8 | 2.9, 2.8, 2.2 | 4,026, 6,023, 6,354 | 10,721, 8,321, 8,858 |
| p99 of the worst volume, ms | ≤ 3 | 2.6, 8.0, 1.5 | 1.8, 1.4, 1.5 | 4,026, 6,023, 6,354 | 10,721, 8,563, 8,891 |
| Maximum, ms | ≤ 50 | 14, 24, 8 | 13, 10, 10 | 4,054, 6,023, 6,354 | 10,721, 8,563, 8,891 |
| Requests never sent, thousands | 0 | 0, 0, 0 | 0, 0, 0 | 39, 45, 50 | 1,094, 760, 735 |
| Backlog, MiB | ≤ 256 | 45, 45, 45 | 72, 71, 70 | 278, 137, 180 | 436, 539, 677 |
| Its rise, MiB | ≤ 64 | −1, −1, −1 | 4, 2, 2 | 149, 78, 109 | 56, −59, 159 |
| Bytes written per tenant byte | | 7.5, 7.5, 7.5 | 9.4, 9.3, 9.3 | | |

| Other measure | Target | Runs | Median meets it |
|---|---|---|---|
| Rebuild without load, GB/s | ≥ 3 | 3.05, 2.89, 2.97 | no |
| Longest request with a paused or cut-off disk, ms | ≤ 50 | skewed 17, 17, 17; uniform 17, 10, 17 | yes |
| Sustained writes/s, thousands | ≥ 350 | 307, 272, 300 | no |
| The same with two disks lost | ≥ 250 | 267, 246, 275 | yes |
| Bytes written per tenant byte at the healthy rate | ≤ 7 | 6.47, 6.80, 6.42 | yes |
| Write p50 at queue depth 1, µs | ≤ 200 | 82, 88, 86 | yes |
| Sequential write, GB/s | ≥ 3 | 2.83, 2.77, 3.65 | no |
| Sequential read, GB/s | ≥ 6 | 7.48, 7.63, 7.96 | yes |
| Catch-up after 10 s, s | ≤ 10 | skewed 1.12, 1.02, 1.15; uniform 2.51, 2.36, 3.01 | yes |
| Its writes over the dirty bytes | ≤ 1.2 | 1.01 in every run | yes |
| Restart to the first write, s | ≤ 2 | skewed 1.15, 1.15, 1.17; uniform 1.04, 1.14, 1.11 | yes |
| Takeover to the first write, s | ≤ 2 | skewed 0.98, 0.94, 1.00; uniform 0.97, 0.96, 0.99 | yes |
| Rebuild progress lost at a crash, s | ≤ 0.25 | 0.040, 0.040, 0.024 | yes |
| Controller memory with 12 × 7.68 TB, GiB | ≤ 4 | 0.92, 0.93, 0.93 | yes |
| Write p99 of the main load on that set, ms | | 4.9, 4.1, 5.4 | |

The further scenarios ran three times in the same sitting, with random seeds and
`--healthy 2s --cycles 1s --duration 3s --disk-size 2GiB --skip-read-back`:

| Scenario | Runs | Median meets its target |
|---|---|---|
| `bulk_writer` | The others' write p99 2.62, 1.74, 2.29 ms, beside 0.24 to 0.31 GB/s | no |
| `hot_volume` | 141,000, 159,000, 179,000 writes/s | yes |
| `overload` | The slowest volume gets 0.97, 0.92, 0.85 of the mean, and a deep queue 1.0; peak memory 2.74 GiB | |
| `cursor_writer` | 0.77, 0.68, 0.83 GB/s at a write p99 of 2.8, 2.2, 3.2 ms | |
| `bursts` | 0.79, 0.79, 0.79 GB/s at 5.4, 6.3, 3.6 ms | |
| `database` | 0.95, 1.08, 1.10 GB/s at 1.3, 1.3, 1.1 ms | |
| `unaligned` | 0.82, 0.94, 0.92 GB/s at 1.9, 1.7, 1.7 ms | |
| `mixed_sizes` | 1.31, 1.36, 1.26 GB/s at 2.6, 2.6, 2.7 ms | |

The [chart](rebuild-uniform.svg) is one run of `--scenarios rebuild --distributions uniform --healthy 6s --cycles 12s` at commit `1d3f5c6`,
on a shared machine of the same kind, where the write p99 was 2.6 ms.
