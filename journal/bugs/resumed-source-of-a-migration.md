# The resumed source of a migration writes beside its running destination

**Open.**

**Found by** the model of the [attachment protocol](../attachments.md), as the one assumption without which it has a violation.

**How it shows.** A guest migrates, and runs on the destination without writing. Its source is resumed too, and writes. The destination then reads blocks that its memory does not expect.
If it writes, it revokes the source, and continues on a disk that another copy of the guest has changed. libvirt resumes the source by itself if the destination's last reply is lost.

**Cause.** Both attachments are active until the destination's first write, because the controller cannot see the switch-over. No hook of libvirt runs at that moment, QEMU reads the disk
before it, and an idle guest sends nothing after it. Revoking the source earlier would stop the guest of every cancelled migration.

**Failed attempt.** The plan was to refuse one of the two guests once both have been seen to run. To find that sign, QEMU 7.2's `nbd_send_request` was traced through a migration with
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

Neither was built. **What a check of this file must confirm** is therefore narrow: no rule that sees only the requests of a raw disk and libvirt's hooks can be right. The two runs above have the same requests, the same hooks
up to the destination's write, and opposite required results. That assumes that a guest may write at any time, that the confirmation of a successful migration may be late, and that no hook of the source runs before it resumes.

**Left to try.** libvirt asks its lock manager before it resumes a guest on either host. A lock driver that takes the volumes there would be exact. It was not tried: it is a new component with a private interface of libvirt, and each host would have to select it.

**Avoidance.** `virsh migrate --suspend`, and `virsh resume` on the destination only after success, as in `docs/vm-hosts.md`. Then only one of the two ever runs.

**Test.** `AttachmentTraceTest.ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead` is an expected failure.
