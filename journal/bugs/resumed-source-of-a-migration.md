# The resumed source of a migration writes beside its running destination

**Fixed under libvirt's hook, and open without it.**

**Found by** the model of the [attachment protocol](../attachments.md), as the one assumption without which it has a violation.

**How it shows.** A guest migrates, and runs on the destination without writing. Its source is resumed too, and writes. The destination then reads blocks that its memory does not expect.
If it writes, it revokes the source, and continues on a disk that another copy of the guest has changed. libvirt resumes the source by itself if the destination's last reply is lost.

**Cause.** Both attachments are active until the destination's first write, because the controller cannot see the switch-over. No hook of libvirt runs at that moment, QEMU reads the disk
before it, and an idle guest sends nothing after it. Revoking the source earlier would stop the guest of every cancelled migration.

**First attempt, which failed.** The plan was to refuse one of the two guests once both have been seen to run. To find that sign, QEMU 7.2's `nbd_send_request` was traced through a migration with
`late-block-activate`, after which both sides got `cont`. Both then reported `running`.

| Phase | Raw disk | qcow2 image |
|---|---|---|
| The source writes before the switch-over | A write | Writes and flushes |
| The source at the switch-over | A flush | Flushes |
| The destination at the switch-over | Nothing | Nothing |
| The destination at `cont` | Nothing | The five reads that it has also sent at its start |
| The source at `cont` | Nothing | Flushes, and the same five reads |

Each candidate rule was checked against those traces, and none was built.

| Rule | Why it fails |
|---|---|
| The destination's first read revokes the source | It reads at its start, before any memory is copied. |
| A write of the source after a read of the destination revokes the destination | That is every migration of a guest that writes, and the guest would be lost after a successful switch-over. |
| The same, but only for a block that the destination has read | It reads qcow2's tables at its start, and the source changes them. It also misses the blocks in the guest's cache. |
| After libvirt's `started` hook, the destination's first request revokes the source | It ends the tested trace. It does not help if the source writes first, which an idle destination leaves any time for, so `--suspend` would still be needed. |

**No rule on requests can cover a raw disk.** In one run a guest flushes and writes while its memory is copied, the migration ends, and the destination writes. In another the flush is that of the switch-over, the
write is the resumed source's, and the destination writes. Agents and controller see the same requests, for any delays. The last write must succeed in the first run, and fail in the second.

**Signs from outside the guest's disks.** Two were tried with a pair of QEMU 7.2 processes, `late-block-activate`, `return-path` and logging NBD servers, in four runs. The source got `cont` and wrote before the
destination got `cont`, as when libvirt's last request is late. The raw disk saw no request at either `cont`.

| Sign | Result |
|---|---|
| A small qcow2 node on an export of the agent, whose header QEMU reads inside `cont`. The destination's hook could add it to the domain, and the agent would then take all volumes. | The reads came at each `cont`, but the destination's came after the source's write, so it would take a changed disk. Only a node of the source can help. No hook changes the definition of a guest that starts, so each domain would need a `qemu:commandline` element, and running guests a restart. |
| The source's thread `live_migration` in `/proc`. A write after that thread has ended would revoke the destination. | It was visible for 38 to 52 ms, had ended when `cont` returned, and has no name without `debug-threads=on`. An idle guest sends nothing meanwhile, so only polling finds it. A missed thread leaves the bug, and a write that is attributed to an earlier, cancelled migration loses the guest. |

Neither was built. So no rule that sees only the requests of a raw disk and libvirt's hooks can be right. The two runs above have the same requests, the same hooks
up to the destination's write, and opposite required results. That assumes that a guest may write at any time, that the confirmation of a successful migration may be late, and that no hook of the source runs before it resumes.

**Second attempt.** These ways were checked against the source of libvirt 9.0 and QEMU 7.2. Only the last two were built.

| Way | Result |
|---|---|
| The source's worker asks `query-migrate` through libvirt before a write | At the switch-over QEMU drains its requests with the big lock held, so the monitor would wait for the write that waits for the monitor. It also taints the guest, and the agent would need root. |
| A second monitor, whose events the worker reads before each write | It would be exact, but only the source's helps. QEMU cannot add one at run time, and no hook changes a guest that starts. |
| `virDomainGetState` on the read-only socket | "Paused for migration" covers the last legitimate writes, and also the time between `cont` and libvirt's handling of the RESUME event. |
| The job's phase in libvirt's status file, read before a write | libvirt stores `confirm3_cancelled` before it resumes, so it would be exact. But only root can read it, so the data path would depend on a privileged service. |
| The stock `lockd` driver | It skips network disks, so each guest would need a lease on a shared file system. |
| The destination takes the volumes when libvirt resumes it | The source may have written by then. If `cont` fails afterwards, the guest is lost. |
| The hook refuses a migration without `--suspend` | It needs no setting. Alone, it would exclude post-copy and every tool that lacks the flag. |
| The source revokes the destination when libvirt resumes it | It is exact, but each host must select the lock driver. |

**The lock driver** was built in 6d014bbc, and removed again. It ran a new command before each `cont` of a source, which revoked the destination's attachments, or failed if that had written.
Each volume then had exactly one winner. An independent test by a model, with libvirt 9.0, found what it cost:

| Finding | Cause |
|---|---|
| Both copies of a guest with 8 disks were revoked in 5 of 56 runs, which lost its memory | After a controller's restart, the revocation and the destination's pending write won on different volumes. |
| After a cancelled migration, a later resume or hot-plug failed if a volume had been evicted | The driver is not told of a cancellation, so its marker stayed. |
| In an outage `virsh list` and the start of unrelated guests waited for 19 s, the whole `request_timeout` | libvirt calls the driver with its lock held. |

The first needs one deciding volume for each guest, and the last has no remedy in a driver. Its interface is private to libvirt, too.

**Fix.** The destination's `started` hook reads the migration's flags in libvirt's status file, and fails without `--suspend`, before any memory is copied. The manual has always had that flag.
It costs post-copy, and tools that lack the flag.

**Still open.** The controller cannot refuse the two copies itself. That matters without libvirt, and for a guest whose disks all have manual attachments, which the hook does not recognize.

**Tests.** `test_migration_of_a_guest_with_volumes_needs_suspend`, `test_only_the_source_runs_after_the_loss_of_the_last_reply`, which drops that reply in a proxy, and `tests/e2e/test_libvirt_hook.py`, which needs no libvirt.
`AttachmentTraceTest.ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead` is the expected failure.
