# The resumed source of a migration writes beside its running destination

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

**Fix.** The last two together.

1. When a migration begins, libvirt asks its lock driver for a state. The driver `ecvol` runs `ecvol-agent reclaim --check`. If that succeeds, it creates a marker and returns a state.
2. The destination's `started` hook finds the state and the migration's flags in libvirt's status file. With neither the state nor `--suspend` it fails, before any memory is copied. So a host without the setting is safe too.
3. While the marker exists, the driver runs `ecvol-agent reclaim` before each `cont`. That lists the guest's later attachments on all its volumes, and then revokes them by their ids. If the source is revoked on any volume, it fails, and the source stays paused.

The revocation and the destination's first write are both changes of the stored list, so exactly one succeeds. That needed the first write to revoke the source on a shared volume too.
The command reads the workers' records and talks to the controllers itself, so it works after a worker's kill. A successful migration never waits for it.

**Costs and limits.**

- A migration without `--suspend` now needs `lock_manager = "ecvol"` on both hosts, which excludes `lockd` and `sanlock`, and a worker of release 6.0.0.
- The resume after a failed migration waits through an outage, with libvirt's lock on the guest. After `request_timeout` the guest stays paused until `virsh resume`, as after a write that has waited so long.
- If the destination writes to one volume between the listing and its revocation, and has lost another, both copies stop. The source has not run then, so the disks are consistent.
- A guest that was paused when its migration began has no marker, and libvirt resumes neither copy. A disk with a manual attachment has no record, so a guest that has one beside disks of the agent still needs `--suspend`.
- The driver's interface and the status file are private to libvirt. The driver refuses another major version.

**Tests.** `test_resumed_source_revokes_a_destination_that_has_not_written` drops libvirt's last reply in a proxy. Without the driver and the hook's check, both guests then run, and the destination reads the source's write.
The three tests after it cover a destination that has written, a dead one, and a host without the driver. `tests/e2e/test_lock_driver.py` needs no libvirt, and `AttachmentTraceTest` has the race with the first write.
