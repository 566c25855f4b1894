# Results of version 2.0.0

The question was whether version 2.0.0 (`f5d3904`) rebuilds faster than 1.0.0 (`5d944cb`) without a worse p99 under any traffic shape or
slower set-up. **It rebuilds faster under the main load, but several p99s are worse.**

## Method

The versions alternated, 1.0.0 first, on one virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Three rounds ran the
short scenarios, and three more ran `floor`, `rebuild`, `idle_rebuild` and `rebuild_uncached` on 4 GiB disks, with the read-back for the
second and third of those. [The manual](../docs/benchmark.md#results) has the commands. No run was discarded, no request failed and no block was wrong.

The `ecvol-bench` of 1.0.0 lacks the newer scenarios, so its `ecvold` and `ecvol` ran under the `ecvol-bench` and `ecvol-disk` of 2.0.0.
That copy of the tool was patched to accept missing status fields and to omit the argument `is_confirmed`.

- To save time, 1.0.0 did not run the scenarios whose column is empty. So only the set of 2.0.0 had been through `disk_outage` and `catch_up` before the traffic shapes.
- `slow_link` on 1.0.0 was interrupted after 55 s in all three runs, and has no figures. On 2.0.0 it took 39 to 40 s.
- The host was noisy, and more so during the short scenarios of 2.0.0:

| Steal time in CPU seconds, of a run's wall time | 1.0.0 | 2.0.0 |
|---|---|---|
| Short scenarios | 56 of 178; 6 of 169; 26 of 168 | 66 of 217; 54 of 217; 58 of 217 |
| Headline | 59 of 104; 0 of 95; 0 of 86 | 9 of 137; 1 of 130; 84 of 137 |

## Regressions

These medians are worse in 2.0.0. Their causes were not investigated.

| Scenario | 1.0.0 | 2.0.0 | The ranges of the runs overlap |
|---|---|---|---|
| `eight_cpus`, write p99 in the rebuild, at half of a capacity that is 13% higher | 7.6 ms | 10.5 ms | no |
| `bursts`, the same p99 | 4.7 ms | 22.5 ms | yes |
| `light_load`, the same | 1.25 ms | 2.36 ms | barely |
| `database`, the same | 1.44 ms | 1.87 ms | yes |
| `unaligned`, the same | 2.16 ms | 2.82 ms | yes |
| `bulk_writer`, the others' write p99 | 2.9 ms | 7.7 ms | yes |
| `idle_rebuild` | 3.06 GB/s | 2.33 GB/s | no |
| `eight_cpus`, rebuild | 0.45 GB/s | 0.27 GB/s | no |
| `sata`, rebuild, while its write p99 fell from 40 to 3.4 ms | 0.28 GB/s | 0.13 GB/s | no |
| `bursts`; `light_load`, rebuild | 0.80; 2.08 GB/s | 0.72; 1.92 GB/s | yes |
| `sequential_write`; `sequential_read` | 2.87; 5.97 GB/s | 2.21; 5.53 GB/s | no |
| `sustained_degraded`; `hot_volume` | 242,000; 156,000 writes/s | 218,000; 139,000 writes/s | yes |
| `overload`, peak memory | 2.4 GiB | 3.8 GiB | no |

Two more figures are far worse than those [published for 1.0.0](runs-of-version-1.0.0.md), which came from another sitting: the longest request of
`disk_outage`, 422 ms against 17 ms, and the write p99 of `large_set`, 839 ms against 4.9 ms.

## Every run

| Scenario | Metric | 1.0.0, runs | 2.0.0, runs | 1.0.0, median | 2.0.0, median |
|---|---|---|---|---|---|
| `floor/skewed` | `write_p99_ms` | 0.193; 0.168; 0.113 | 0.254; 0.139; 0.123 | 0.168 | 0.139 |
| `floor/uniform` | `write_p99_ms` | 0.188; 0.152; 0.104 | 0.25; 0.147; 0.102 | 0.152 | 0.147 |
| `rebuild/skewed` | `gb_per_second` | 0.803; 1.14; 1.44 | 1.46; 1.41; 1.74 | 1.14 | 1.46 |
|  | `write_p99_ms` | 9.7; 1.51; 0.95 | 1.31; 1.47; 1.18 | 1.51 | 1.31 |
|  | `healthy_write_p99_ms` | 7.08; 1.21; 0.573 | 0.836; 1.31; 0.557 | 1.21 | 0.836 |
|  | `read_p99_ms` | 6.16; 1.18; 0.754 | 0.999; 1.18; 0.885 | 1.18 | 0.999 |
|  | `healthy_read_p99_ms` | 4.72; 0.918; 0.459 | 0.623; 0.983; 0.459 | 0.918 | 0.623 |
|  | `p999_ms` | 58.7; 3.08; 1.41 | 3.21; 3.93; 2.1 | 3.08 | 3.21 |
|  | `worst_volume_p99_ms` | 73.4; 2.49; 1.15 | 1.93; 2.62; 1.51 | 2.49 | 1.93 |
|  | `max_ms` | 88.2; 13.2; 6.41 | 12.9; 14; 8.12 | 13.2 | 12.9 |
|  | `backlog_mib` | 47.6; 45.1; 45 | 55.5; 56.1; 55.6 | 45.1 | 55.6 |
|  | `backlog_rise_mib` | 0.546; -0.472; -1.14 | -0.896; -0.778; -1.48 | -0.472 | -0.896 |
|  | `write_amplification` | 7.13; 7.35; 7.69 | 5.96; 5.72; 6.13 | 7.35 | 5.96 |
|  | `write_p50_ms` | 0.655; 0.524; 0.434 | 0.492; 0.541; 0.426 | 0.524 | 0.492 |
|  | `healthy_write_p50_ms` | 0.426; 0.344; 0.246 | 0.279; 0.352; 0.238 | 0.344 | 0.279 |
|  | `healthy_core_count` | 23.4; 23.8; 23.6 | 23.3; 23.4; 23.2 | 23.6 | 23.3 |
|  | `healthy_packet_rate` | 859,000; 924,000; 1,004,000 | 941,000; 885,000; 984,000 | 924,000 | 941,000 |
|  | `write_p99_ratio` | 1.37; 1.24; 1.66 | 1.57; 1.13; 2.12 | 1.37 | 1.57 |
| `rebuild/uniform` | `gb_per_second` | 0.672; 0.758; 1.15 | 1.15; 1.06; 0.771 | 0.758 | 1.06 |
|  | `write_p99_ms` | 2.42; 2.36; 1.15 | 1.57; 1.97; 10.7 | 2.36 | 1.97 |
|  | `healthy_write_p99_ms` | 1.51; 0.852; 0.721 | 0.934; 1.03; 8.39 | 0.852 | 1.03 |
|  | `read_p99_ms` | 2.23; 2.16; 0.983 | 1.47; 1.84; 8.91 | 2.16 | 1.84 |
|  | `healthy_read_p99_ms` | 1.38; 0.737; 0.606 | 0.803; 0.934; 6.68 | 0.737 | 0.934 |
|  | `p999_ms` | 5.37; 5.24; 2.06 | 2.69; 4.19; 26.7 | 5.24 | 4.19 |
|  | `worst_volume_p99_ms` | 3.01; 3.01; 1.57 | 1.9; 2.49; 15.7 | 3.01 | 2.49 |
|  | `max_ms` | 14.4; 13.6; 9.05 | 12.2; 10.5; 60.4 | 13.6 | 12.2 |
|  | `backlog_mib` | 73.2; 72.9; 67.6 | 82.8; 83.1; 101 | 72.9 | 83.1 |
|  | `backlog_rise_mib` | 4.44; 4.89; -0.902 | -1.04; -1.02; 4.81 | 4.44 | -1.02 |
|  | `write_amplification` | 9.08; 9.33; 9.48 | 6.85; 6.8; 6.54 | 9.33 | 6.8 |
|  | `write_p50_ms` | 0.786; 0.639; 0.467 | 0.606; 0.672; 0.901 | 0.639 | 0.672 |
|  | `healthy_write_p50_ms` | 0.492; 0.369; 0.311 | 0.36; 0.369; 0.475 | 0.369 | 0.369 |
|  | `healthy_core_count` | 25; 25; 24.9 | 24.6; 24.6; 23.8 | 25 | 24.6 |
|  | `healthy_packet_rate` | 1,006,000; 1,060,000; 1,095,000 | 1,019,000; 1,011,000; 954,000 | 1,060,000 | 1,011,000 |
|  | `write_p99_ratio` | 1.61; 2.77; 1.59 | 1.68; 1.9; 1.28 | 1.61 | 1.68 |
| `idle_rebuild` | `gb_per_second` | 2.66; 3.06; 3.17 | 2.3; 2.56; 2.33 | 3.06 | 2.33 |
| `rebuild_uncached/uniform` | `gb_per_second` |  | 0.37; 0.806; 0.44 |  | 0.44 |
|  | `write_p99_ms` |  | 4.59; 1.8; 13.6 |  | 4.59 |
|  | `healthy_write_p99_ms` |  | 2.42; 2.42; 12.8 |  | 2.42 |
|  | `read_p99_ms` |  | 6.29; 2.29; 12.6 |  | 6.29 |
|  | `healthy_read_p99_ms` |  | 3.34; 3.21; 11.3 |  | 3.34 |
|  | `p999_ms` |  | 19.4; 7.6; 34.6 |  | 19.4 |
|  | `worst_volume_p99_ms` |  | 12.1; 5.51; 23.1 |  | 12.1 |
|  | `max_ms` |  | 38.1; 34.1; 87.6 |  | 38.1 |
|  | `backlog_mib` |  | 188; 92.9; 182 |  | 182 |
|  | `backlog_rise_mib` |  | 103; 9.11; 78.7 |  | 78.7 |
|  | `write_amplification` |  | 6.36; 6.6; 6.17 |  | 6.36 |
|  | `write_p50_ms` |  | 1.28; 0.672; 1.21 |  | 1.21 |
|  | `healthy_write_p50_ms` |  | 0.606; 0.442; 0.77 |  | 0.606 |
|  | `healthy_core_count` |  | 25.1; 24.9; 24.1 |  | 24.9 |
|  | `healthy_packet_rate` |  | 1,041,000; 1,096,000; 980,000 |  | 1,041,000 |
|  | `write_p99_ratio` |  | 1.89; 0.743; 1.06 |  | 1.06 |
| `sustained` | `writes_per_second` | 265,000; 246,000; 284,000 | 281,000; 301,000; 325,000 | 265,000 | 301,000 |
|  | `write_amplification` | 5.98; 6.84; 5.93 | 3.95; 3.97; 3.97 | 5.98 | 3.97 |
| `sustained_degraded` | `writes_per_second` | 242,000; 223,000; 270,000 | 217,000; 218,000; 244,000 | 242,000 | 218,000 |
| `queue_depth_one` | `write_p50_ms` | 0.084; 0.0901; 0.086 | 0.0901; 0.0963; 0.0881 | 0.086 | 0.0901 |
| `low_rate` | `controller_core_count` | 0.831; 0.822; 0.789 | 0.614; 0.566; 0.605 | 0.822 | 0.605 |
|  | `write_amplification` | 10.9; 10.9; 10.9 | 9.78; 8.63; 8.71 | 10.9 | 8.71 |
| `sequential_write` | `gb_per_second` | 2.87; 2.62; 3.08 | 2.07; 2.21; 2.41 | 2.87 | 2.21 |
| `sequential_read` | `gb_per_second` | 5.97; 5.96; 6.31 | 5.46; 5.53; 5.6 | 5.97 | 5.53 |
| `bulk_writer` | `write_p99_ms` | 8.13; 2.88; 2.56 | 7.73; 8.91; 2.49 | 2.88 | 7.73 |
|  | `read_p99_ms` | 6.29; 2.62; 2.42 | 6.82; 7.73; 2.42 | 2.62 | 6.82 |
|  | `bulk_gb_per_second` | 0.182; 0.242; 0.219 | 0.183; 0.189; 0.23 | 0.219 | 0.189 |
| `hot_volume` | `writes_per_second` | 159,000; 156,000; 153,000 | 134,000; 139,000; 157,000 | 156,000 | 139,000 |
| `overload` | `slowest_volume_ratio` | 0.87; 0.915; 0.902 | 0.932; 0.96; 0.966 | 0.902 | 0.96 |
|  | `deep_queue_ratio` | 1.01; 1; 1 | 1; 1; 1 | 1 | 1 |
|  | `peak_memory_gib` | 2.36; 2.89; 2.31 | 3.91; 3.8; 3.84 | 2.36 | 3.84 |
| `cursor_writer` | `gb_per_second` | 0.669; 0.732; 0.836 | 0.666; 0.897; 1.11 | 0.732 | 0.897 |
|  | `write_p99_ms` | 6.42; 5.77; 2.62 | 9.96; 3.15; 3.01 | 5.77 | 3.15 |
|  | `healthy_write_p99_ms` | 10.5; 1.87; 1.67 | 5.77; 3.54; 1.51 | 1.87 | 3.54 |
|  | `read_p99_ms` | 5.37; 3.93; 2.06 | 6.55; 2.75; 2.29 | 3.93 | 2.75 |
|  | `healthy_read_p99_ms` | 4.59; 1.41; 1.25 | 3.21; 2; 1.28 | 1.41 | 2 |
| `bursts` | `gb_per_second` | 0.772; 0.801; 0.802 | 0.662; 0.722; 1.05 | 0.801 | 0.722 |
|  | `write_p99_ms` | 25.7; 2.62; 4.72 | 36.7; 22.5; 12.1 | 4.72 | 22.5 |
|  | `healthy_write_p99_ms` | 5.77; 1.77; 3.15 | 25.2; 10.7; 10.5 | 3.15 | 10.7 |
|  | `read_p99_ms` | 11.8; 2.03; 3.01 | 17.3; 6.95; 6.55 | 3.01 | 6.95 |
|  | `healthy_read_p99_ms` | 3.21; 1.31; 2.1 | 11; 4.98; 4.59 | 2.1 | 4.98 |
| `read_bursts` | `gb_per_second` | 0.614; 0.745; 0.592 | 0.535; 0.651; 0.856 | 0.614 | 0.651 |
|  | `write_p99_ms` | 197; 120; 172 | 201; 164; 164 | 172 | 164 |
|  | `healthy_write_p99_ms` | 143; 83.9; 98.6 | 128; 111; 126 | 98.6 | 126 |
|  | `read_p99_ms` | 231; 155; 239 | 260; 193; 197 | 231 | 197 |
|  | `healthy_read_p99_ms` | 176; 101; 120 | 147; 126; 143 | 120 | 143 |
| `light_load` | `gb_per_second` | 2.08; 2.51; 1.93 | 1.92; 1.98; 1.77 | 2.08 | 1.92 |
|  | `write_p99_ms` | 1.84; 1.02; 1.25 | 4; 2.36; 1.8 | 1.25 | 2.36 |
|  | `healthy_write_p99_ms` | 0.573; 0.352; 0.492 | 0.705; 0.737; 2 | 0.492 | 0.737 |
|  | `read_p99_ms` | 1.74; 1.03; 1.25 | 3.41; 1.87; 1.41 | 1.25 | 1.87 |
|  | `healthy_read_p99_ms` | 0.516; 0.344; 0.426 | 0.557; 0.672; 1.77 | 0.426 | 0.672 |
|  | `write_amplification` | 12.1; 12.1; 12.1 | 10.5; 9.39; 9.29 | 12.1 | 9.39 |
| `database` | `gb_per_second` | 0.846; 1.25; 1.06 | 0.915; 1.21; 1.22 | 1.06 | 1.21 |
|  | `write_p99_ms` | 3.54; 1.21; 1.44 | 3.8; 1.87; 1.61 | 1.44 | 1.87 |
|  | `healthy_write_p99_ms` | 2.49; 0.639; 1.15 | 1.61; 1.41; 0.934 | 1.15 | 1.41 |
|  | `read_p99_ms` | 3.15; 0.934; 1.25 | 3.01; 1.61; 1.28 | 1.25 | 1.61 |
|  | `healthy_read_p99_ms` | 2.29; 0.516; 0.918 | 1.38; 1.18; 0.754 | 0.918 | 1.18 |
| `unaligned` | `gb_per_second` | 0.785; 1.14; 1.09 | 1.16; 1.25; 1.32 | 1.09 | 1.25 |
|  | `write_p99_ms` | 3.8; 2; 2.16 | 3.08; 2.82; 1.77 | 2.16 | 2.82 |
|  | `healthy_write_p99_ms` | 2.62; 0.885; 1.38 | 1.74; 1.41; 1.03 | 1.38 | 1.41 |
|  | `read_p99_ms` | 2.23; 1.03; 1.21 | 1.9; 1.57; 0.967 | 1.21 | 1.57 |
|  | `healthy_read_p99_ms` | 1.74; 0.467; 0.77 | 0.901; 0.737; 0.557 | 0.77 | 0.737 |
| `mixed_sizes` | `gb_per_second` | 0.818; 1.31; 1.09 | 0.986; 1.14; 1.58 | 1.09 | 1.14 |
|  | `write_p99_ms` | 3.87; 2.36; 2.88 | 3.28; 2.75; 2.36 | 2.88 | 2.75 |
|  | `healthy_write_p99_ms` | 2.62; 1.97; 2.23 | 2.82; 2.49; 1.7 | 2.23 | 2.49 |
|  | `read_p99_ms` | 3.47; 1.93; 2.36 | 3.08; 2.42; 2.03 | 2.36 | 2.42 |
|  | `healthy_read_p99_ms` | 2.56; 1.64; 2.06 | 2.42; 1.93; 1.41 | 2.06 | 1.93 |
| `saturated` | `gb_per_second` | 0.219; 0.212; 0.213 | 0.287; 0.284; 0.382 | 0.213 | 0.287 |
|  | `write_p99_ms` | 38.8; 65; 41.9 | 39.8; 38.8; 32 | 41.9 | 38.8 |
|  | `healthy_write_p99_ms` | 37.7; 32.5; 36.7 | 30.4; 29.4; 27.8 | 36.7 | 29.4 |
|  | `idle_rate_ratio` | 0.0886; 0.073; 0.0859 | 0.139; 0.136; 0.147 | 0.0859 | 0.139 |
|  | `writes_per_second` | 256,000; 257,000; 251,000 | 253,000; 261,000; 307,000 | 256,000 | 261,000 |
| `cpu_gaps` | `gb_per_second` | 0.5; 0.563; 0.415 | 0.649; 0.76; 1.1 | 0.5 | 0.76 |
|  | `write_p99_ms` | 10.5; 9.44; 14.7 | 10.5; 10.2; 8.13 | 10.5 | 10.2 |
|  | `healthy_write_p99_ms` | 8.13; 6.68; 8.13 | 9.96; 8.26; 7.08 | 8.13 | 8.26 |
|  | `read_p99_ms` | 9.18; 8.26; 12.3 | 9.7; 9.18; 7.47 | 9.18 | 9.18 |
|  | `healthy_read_p99_ms` | 6.95; 5.51; 7.34 | 9.44; 7.34; 5.64 | 6.95 | 7.34 |
| `eight_cpus` | `gb_per_second` | 0.449; 0.442; 0.464 | 0.286; 0.267; 0.269 | 0.449 | 0.269 |
|  | `write_p99_ms` | 8.91; 7.6; 7.21 | 10.2; 14.2; 10.5 | 7.6 | 10.5 |
|  | `healthy_write_p99_ms` | 2.16; 2.03; 2.16 | 2.1; 2.49; 2 | 2.16 | 2.1 |
|  | `read_p99_ms` | 7.47; 6.55; 5.51 | 8.13; 9.7; 9.18 | 6.55 | 9.18 |
|  | `healthy_read_p99_ms` | 1.77; 1.77; 1.87 | 1.57; 2.1; 1.67 | 1.77 | 1.67 |
|  | `capacity_requests_per_second` | 79,000; 72,000; 85,000 | 91,000; 82,000; 89,000 | 79,000 | 89,000 |
| `sata` | `gb_per_second` | 0.283; 0.28; 0.281 | 0.131; 0.134; 0.119 | 0.281 | 0.131 |
|  | `write_p99_ms` | 39.8; 45.1; 39.8 | 3.41; 3.8; 3.34 | 39.8 | 3.41 |
|  | `healthy_write_p99_ms` | 1.47; 1.31; 1.44 | 1.18; 1.28; 1.11 | 1.44 | 1.18 |
|  | `read_p99_ms` | 21.5; 24.6; 21.5 | 2.42; 2.62; 2.42 | 21.5 | 2.42 |
|  | `healthy_read_p99_ms` | 1.28; 1.08; 1.25 | 0.999; 1.03; 0.934 | 1.25 | 0.999 |
|  | `capacity_requests_per_second` | 86,000; 87,000; 86,000 | 100,000; 99,000; 102,000 | 86,000 | 100,000 |
| `disk_outage/uniform` | `max_ms` |  | 425; 414; 422 |  | 422 |
| `catch_up/uniform` | `seconds` |  | 3.71; 2.8; 2.6 |  | 2.8 |
|  | `write_ratio` |  | 1.01; 1.01; 1.01 |  | 1.01 |
| `controller_loss/uniform` | `restart_seconds` |  | 1.23; 1.22; 1.17 |  | 1.22 |
|  | `takeover_seconds` |  | 1.03; 0.98; 1.01 |  | 1.01 |
| `rebuild_crash` | `lost_seconds` |  | 0.0422; 0.0428; 0.0266 |  | 0.0422 |
| `slow_link` | `gb_per_second` |  | 0.00852; 0.00872; 0.0084 |  | 0.00852 |
|  | `write_p99_ms` |  | 2.69; 2.82; 4.85 |  | 2.82 |
|  | `healthy_write_p99_ms` |  | 12.6; 13.6; 12.6 |  | 12.6 |
|  | `read_p99_ms` |  | 4.46; 4.72; 8.65 |  | 4.72 |
|  | `healthy_read_p99_ms` |  | 0.967; 1.25; 5.64 |  | 1.25 |
|  | `capacity_requests_per_second` |  | 5,159; 5,510; 5,292 |  | 5,292 |
| `local_devices` | `request_cpu_us` |  | 160; 148; 160 |  | 160 |
|  | `core_seconds_per_rebuilt_gb` |  | 6.5; 6.21; 6.66 |  | 6.5 |
|  | `write_amplification` |  | 8.02; 8.06; 7.9 |  | 8.02 |
| `local_disk_hang` | `max_ms` |  | 505; 585; 231 |  | 505 |
| `tls` | `tls_rate_ratio` |  | 0.732; 0.562; 0.686 |  | 0.686 |
|  | `write_p99_ms` |  | 4.46; 44; 9.44 |  | 9.44 |
|  | `tls_gb_per_second` |  | 0.734; 0.569; 0.71 |  | 0.71 |
| `large_set` | `peak_memory_gib` |  | 3.11; 3.02; 3.02 |  | 3.02 |
|  | `write_p99_ms` |  | 654; 906; 839 |  | 839 |

## A repeat on an overloaded host

The pacer and the membership rules changed after `f5d3904`, so `disk_outage`, `bursts` and `light_load` ran again at `8c83839`, alternating
with 1.0.0 on a new virtual machine. Its host took 1.2 to 2.6 CPUs on average, which overloaded both versions. These runs neither confirm nor refute
the regressions, and the manual does not use them. No request failed and no block was wrong.

| Measure | 1.0.0, runs | 2.0.0, runs |
|---|---|---|
| Steal time in CPU seconds, of the wall time | 60 of 43; 33 of 27; 64 of 33 | 86 of 34; 85 of 36; 53 of 29 |
| `disk_outage`, longest request, ms | 2,870; 969; 3,185 | 2,926; 3,004; 661 |
| Its requests that were never sent | 107,000; 0; 97,000 | 150,000; 112,000; 0 |
| `bursts`, GB/s | 0.382; 0.679; 0.282 | 0.661; 0.439; 0.517 |
| Its write p99 in the rebuild, ms | 705; 176; 1,342 | 872; 923; 111 |
| Its write p99 while healthy, ms | 369; 35.7; 495 | 493; 268; 15.5 |
| Its requests that were never sent | 0; 0; 24,000 | 35,000; 0; 0 |
| `light_load`, GB/s | 2.65; 1.16; 0.747 | 1.29; 0.817; 0.399 |
| Its write p99 in the rebuild, ms | 1.61; 9.96; 8.91 | 7.47; 4.98; 6.95 |
| Its write p99 while healthy, ms | 0.336; 1.47; 3.34 | 4.85; 0.41; 1.93 |

## The tables that the manual had

This table and the next were last measured on version 2.0.0, whose [runs](results-of-version-2.0.0.md) had a busier host.
They come from `ecvol-bench run --runs 1 --duration 2s --distributions uniform --skip-read-back --disk-size 2GiB --scenarios NAME`.
The disks had 1 GiB for `eight_cpus` and `sata`, 512 MiB for `local_disk_hang` and `tls`, and 128 MiB for `slow_link`.
A run has only 1 s of healthy load and as few as one rebuild cycle, so these percentiles are rough.

| Scenario | Target | GB/s | Write p99, ms: healthy; rebuilding | Read p99, ms: healthy; rebuilding |
|---|---|---|---|---|
| `cursor_writer` | ≥ 1.5 GB/s, and each p99 ≤ 2 × healthy | **0.90** | 3.5; 3.2 | 2.0; 2.8 |
| `bursts` | The same | **0.72** | 10.7; **22.5** | 5.0; 7.0 |
| `read_bursts` | The same | **0.65** | 126; 164 | 143; 197 |
| `database` | The same | **1.21** | 1.4; 1.9 | 1.2; 1.6 |
| `unaligned` | The same | **1.25** | 1.4; 2.8 | 0.74; **1.6** |
| `mixed_sizes` | The same | **1.14** | 2.5; 2.8 | 1.9; 2.4 |
| `eight_cpus` | Write p99 ≤ 2 × healthy | 0.27 | 2.1; **10.5** | 1.7; 9.2 |
| `sata` | The same | 0.13 | 1.2; **3.4** | 1.0; 2.4 |
| `slow_link` | The same | 0.0085 | 12.6; 2.8 | 1.3; 4.7 |
| `saturated` | ≥ 25% of the rate without load | 0.29, **14%** | 29; 39 | |
| `cpu_gaps`, then with 1 CPU of gaps | Write p99 ≤ 5 ms | 0.76 | 8.3; **10.2** | 7.3; 9.2 |

| Measure | Scenario | Target | Result |
|---|---|---|---|
| Longest request with a hung local device, ms | `local_disk_hang` | ≤ 20 | **505** |
| Sustained writes/s with two disks lost | `sustained_degraded` | ≥ 350,000 | **218,000** |
| Writes/s to one volume | `hot_volume` | ≥ 150,000 | **139,000** |
| Write p50 at queue depth 1, µs | `queue_depth_one` | ≤ 100 | 90 |
| Sequential read, GB/s | `sequential_read` | ≥ 8 | **5.53** |
| The others' write p99 beside a bulk writer, ms | `bulk_writer` | ≤ 2 | **7.7** |
| One volume's rate with TLS over that without; the others' write p99, ms | `tls` | ≥ 70%; ≤ 2 | **69%**; **9.4** |
| Controller cores at 2,000 writes/s | `low_rate` | ≤ 0.3 | **0.61** |
| Catch-up after 10 s, s; its writes over the dirty bytes | `catch_up` | ≤ 2; ≤ 1.2 | **2.8**; 1.01 |
| Restart; takeover to the first write, s | `controller_loss` | ≤ 1.5 | 1.22; 1.01 |
| Rebuild progress lost at a crash, s | `rebuild_crash` | ≤ 0.1 | 0.04 |
| The slowest volume's rate over the mean; controller memory, GiB | `overload` | reported | 0.96; 3.8 |
