# Comparison with Vitastor

The same fio jobs ran against a build shortly before ecvol 1.0.0 and against Vitastor 3.0.8, both as 10+2 with one volume on the same 26 CPUs. The systems alternated, three runs each. Writes are 4 KiB and uniformly random unless stated. fio reported no I/O
error.

| Median of three runs | ecvol | Vitastor |
|---|---|---|
| Queue depth 1: p50, ms | 0.12 | 2.21 |
| Peak IOPS | 73,604 | 19,061 |
| 15,000 IOPS offered: IOPS | 14,995 | 12,586 |
| 15,000 IOPS offered: p99, ms | 3.23 | 30.3 |
| The same during a rebuild: IOPS | 14,994 | 4,279 |
| The same during a rebuild: p99, ms | 0.84 | 685 |
| Rebuild under that load, MB/s | 896 | 195 |
| Rebuild without load, MB/s | 982 | 199 |
| Sequential write to one volume, MB/s | 1,760 | 1,720 |

ecvol leads by a factor of about four or more in throughput at the peak, in latency and in rebuild rate. In the
sequential write the two are level. Vitastor has been faster on this machine; see [Limits](#limits).

One foreground thread receives all connections of an ecvol volume, and that limits the sequential write. Many volumes together reach
about 3 GB/s. The [journal](runs-of-version-1.0.0.md#comparison-with-vitastor) has every run, with its percentiles and steal time.

## Method

- **Machine.** A virtual machine with 32 AMD EPYC vCPUs and 125 GiB, Linux 7.3, Debian 12. All traffic is TCP on loopback.
  The system under test has CPUs 0-25 and the client has CPUs 26-31. All processes of a run share one session, and so one
  scheduler autogroup.
- **Disks.** Twelve processes, each on a preallocated 2 GiB file in `/dev/shm`, with no injected latency. A replacement is a
  sparse file for both systems. Each run creates a new set, fills the volume, and measures the healthy cases and then the rebuilds.
- **ecvol.** A release build with the [benchmark's](../docs/benchmark.md) CPU assignment, through fio's `nbd` engine. `ecvold` has default
  settings, which pin its threads. The disks run on CPUs 14-25 with
  `--profile none --destage-threads 0 --bulk-threads 0 --poll 1ms`.
- **Vitastor.** g++ 12 at `-O3`, ISA-L 2.30, etcd 3.4.23, through its own fio engine. Its source is unmodified; its json11
  and cpp-btree submodules are 2020 revisions, with small compatibility changes to json11. Pool: `scheme=ec`, `pg_size=12`,
  `parity_chunks=2`, `pg_minsize=10`, `pg_count=120`, `failure_domain=osd`. OSDs: `meta_format=3`, `immediate_commit=all`,
  `disable_data_fsync`, a 32 MiB journal and 128 MiB of metadata. Loop devices, the older store, 24 placement groups and
  pinned OSDs gave no higher peak. "Unthrottled" is `recovery_tune_interval=0 recovery_sleep_us=0 recovery_queue_depth=16`,
  set online after the rebuild with default settings.
- **Job.** fio 3.33 with `thread direct=1 rw=randwrite bs=4k size=15g time_based norandommap randrepeat=0
  random_generator=tausworthe64 lat_percentiles=1`. Healthy cases have `ramp_time=1` and run for 3 s, the peak for 6 s.
  The offered rate is `numjobs=8 iodepth=32 rate_iops=1875`, and the peak is 8 jobs at depth 128. For the sequential write, four jobs at
  depth 8 fill the new 15 GiB volume with 1,280 KiB writes.
- **Rebuild.** One disk process gets SIGKILL, and for Vitastor its etcd lease is revoked. Once the set is degraded and serving,
  fio starts, and a blank replacement follows 2 s later. The interval runs from the first 8 MB to 99.5% of the member's
  1,611 MB. Progress is sampled with pauses of 20 ms: `decoded_bytes` for ecvol, the replacement file's allocated blocks for
  Vitastor. IOPS and percentiles cover the writes that completed in the interval.

## Limits

- The steal time varied between runs for both systems, and the slowest runs are those with the most.
- ecvol's threads poll, and Vitastor's sleep. With one request in flight, the machine had 6.4 busy CPUs under ecvol and 2.5 under
  Vitastor.
- Separate runs on this machine, with all 32 CPUs, gave Vitastor better results: a p50 of 1.45 ms at queue depth 1,
  a peak of 22,600 to 25,800 IOPS, 15,000 IOPS held with a p99 of 14 ms, and an unthrottled rebuild of 300 MB/s under load and 340 to
  420 MB/s without. None of these changes which system leads a row, but they halve some factors.
- fio measures latency from submission at a bounded queue depth. Where it achieved less than 15,000 IOPS, the percentiles
  understate the delay.
- Vitastor recovers an object when a client writes to it, so its rebuild rate also depends on the client load.
- ecvol can hold hundreds of MiB of writes in its journal before it destages them. Its peak runs wrote about 2 GB each.
- tmpfs has no device latency or flush cost, and the data was not read back. For ecvol with many volumes on modelled disks, see the
  [benchmark](../docs/benchmark.md).
