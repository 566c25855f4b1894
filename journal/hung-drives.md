# Local drives that hang

## The problem

A loop device whose file is on a frozen ext4 holds its requests for as long as the freeze lasts. Linux resets a hung NVMe
controller only after 60 s. With the first driver, which passed the engine's buffers to io_uring, one such drive had three effects.

| Effect | Cause | Test that showed it |
|---|---|---|
| Every write failed after a few seconds. | `close()` could not complete a request whose buffer the kernel still used. | `DiskContractTest.CloseCompletes*` |
| Flushes and zeroings of the other drives stopped. | io_uring runs `fsync`, `fallocate` and any transfer that must wait on a bounded pool of workers, one pool for each thread. | `BlockDeviceTest.HungDriveDelaysNoRequestOfAnotherDrive` |
| The process could not exit, even after SIGKILL. | Those workers are threads of the process, and sleep uninterruptibly. | `BlockDeviceTest.ProcessExitsWhileADriveHangs*` |

No test had seen this, because the simulated disk completed every request at `close()` and then forgot it.

## The buffers

| Option | Verdict |
|---|---|
| Hand the caller's buffers over to the driver at `close()` | Every caller would need buffers that it can give away. Many point into a tenant's payload or into a shared cache block. |
| Replace the pages under the caller's buffer at `close()`, with `MADV_DONTNEED` or `mremap` | No copy, but it is right only if the kernel has already pinned the pages, and a write's buffer is shared with other threads. Not built. |
| **Copy through buffers that belong to the driver** | Chosen. A late write carries exactly what was submitted. Streamed reads, which are most of a rebuild's bytes, use the driver's buffer directly. Reference-counted blocks [are now lent](destage-cpu.md) instead. |

## The blocking calls

| Option | Verdict |
|---|---|
| `IORING_OP_ASYNC_CANCEL` | It cannot cancel a request that has reached the block layer. |
| A ring or a thread pool for each drive | It isolates the drives, but the process still cannot exit, and its listening sockets stay open. |
| Only calls that never block: FUA instead of flushes, and zeros written as data | A drive without power-loss protection would flush for every write, and a format would write every byte. `open()` and `close()` can block too. |
| `clone(CLONE_VM)` workers | A hung worker would keep the controller's whole memory after its exit. |
| All I/O in a process for each drive | The simplest, but every request would pay for two more wake-ups. Not built. |
| **`RWF_NOWAIT` on the event loop, and a helper process for everything else** | Chosen. |

A request that was submitted with `RWF_NOWAIT` occupies no thread, so the process can exit while the drive holds it. The request
keeps the `O_EXCL` descriptor alive, and so does a helper that is blocked. That is the whole fence against late writes: no process
can reserve the drive until the kernel has returned them.

One helper for all drives would be smaller, but if it were killed, one blocked thread would keep the descriptors of all drives
open. The helpers are forked from a launcher, which is the same executable, so there is nothing to locate and no version to match.

A transfer goes to the helper when the drive has no free tag, when it would have to be split, or when its blocks are in the page
cache. The last case is why retrying with `RWF_NOWAIT` is not enough: udev's probe leaves such pages, and they stay for as long as
the device is open. Transfers are at most 128 KiB, so that drives with that limit need no splitting.

## Zeroing

The kernel zeroes one range of a device at a time, so a drive that takes 1 ms for the command manages 1,000 trims each second. Runs
of up to 128 KiB are therefore written as data. Longer ones are divided into commands of about a tenth of the timeout, and each
reports progress.

Linux 6.1 never sets the deallocate bit of Write Zeroes. A discard cannot replace the command, because a drive may ignore it, and
reading the range back takes 20 minutes for 7.68 TB. The helper sends the command itself with the bit set, on 16 threads, and
falls back to `fallocate()` on any error. A kernel trace in the guest of `scripts/test-nvme` checks the bit. It has not run on a
physical drive.

## The cost

All measurements were made on a host with a load average of 80 to 100 on 32 CPUs, so only the shares of a profile are reliable.
They are from the `local_devices` scenario on 14 CPUs with disks of 256 MiB, one run each.

| | Plain buffers, 256 block slots | Registered buffers, 64 block slots |
|---|---|---|
| Pinning pages, share of the controller's samples | 7.7% | 4.4%, and 0.5% to look the buffer up |
| All copying, of which the driver's is a part | 6.6% | 6.7% |
| The helpers' CPU time, relative to the controller's | 11% | 14% |
| CPU time for each request | 97 µs without the helpers | 117 µs with them |

Registration shows in the profile, but no gain of the total could be measured, and the target of 30 µs is missed. The smaller number of
slots was meant to keep transfers out of the helper, and did not lower its time. With
one connection to a loop device, a read of 4 KiB in batches took 3.6 to 10.7 µs with the first driver, 4.9 to 9.1 µs with the copy, and
3.6 to 7.0 µs with registration (four alternating runs).

## A slow large write

In the guest, a healthy set failed a write of 32 MiB in two of four runs, when the host was overloaded. Only the commit of a whole write counted
as progress, so a write that took longer than the I/O timeout failed although its parts were committing. Parts now count too.

## A hang of 90 s under heavy writes

```
ecvol-bench campaign DIR --loop-devices --hang-duration 90s --data 10 --disk-size 448MiB --volumes 16 --rate 250 \
    --max-request-size 8MiB --large-write-interval 80ms
```

One run, at a load average of 52 to 67 on 32 CPUs. During the hang, two restarts, a kill and the replacement, 403 MB/s were written and 19 MB/s trimmed.
No request got an error, and the slowest reply took 1.08 s.

## The longest request at a hang

The target of `local_disk_hang` is 20 ms, and it is missed. A hung member holds the journal's tails until it is recorded as absent, after 1.05 to 1.3 s. At
30,000 writes/s a member's journal takes about 66 MB/s, and disks of the scenario's size have a tenth of the journal of a real one. Two runs each, on a busy host:

| Disks | Writes/s | Waits for journal space | Longest request |
|---|---|---|---|
| 256 MiB | 30,000 | Not recorded | 964 and 1,107 ms |
| 576 MiB | 30,000 | 7,778 and 11,719 | 391 and 424 ms, at 1.4 s after the start of the hang |
| 576 MiB, 8 CPUs at real-time priority | 6,000 | 0 | 46 and 54 ms, at the start of the hang |

In the last row the healthy set's median write already took 7 ms, and its longest 15 to 28 ms. A late request is repeated elsewhere after four times the disks' mean
latency, which explains the rest. Sampling the controller's threads showed no blocking call during the hang. Without real-time priority, healthy periods had
requests of 50 ms to over a second, and the drive's return added a peak of about 200 ms whose cause is unknown. The scenario's own disk size was not run.

Recording a silent member as absent sooner when the journal fills would remove the first cause. It was not built: a saturated set always has a full journal,
so every pause of a drive above the shorter timeout would cost its redundancy. By the rate above, the 2 GiB journal of a real drive lasts for about 20 s.

## Wrong guesses in the test bed

The first campaigns on loop devices returned wrong data, and both causes were in the way in which a drive was made to disappear.

- Moving the loop device's offset past the end of its file made the capacity zero. But a request that had already passed the capacity
  check ran at the new offset, where reads return zeros and writes succeed. A size limit does not have that effect.
- Such a request could still write a superblock into the file after the file was truncated, which made an empty disk look like a
  current member. A second `LOOP_SET_STATUS` did not drain it, because it was waiting for the first one to end. An erased disk now gets a new file.

The guest test first required a drive to return after a reset of its controller. In one of three runs, QEMU 7.2's controller then lost the
commands of one queue, and again after each reset by the kernel, 60 s apart. The set correctly went on without that drive.
