# The resumed source of a migration writes beside its running destination

**Open.**

**Found by** the model of the [attachment protocol](../attachments.md), as the one assumption without which it has a violation.

**How it shows.** A guest migrates, and runs on the destination without writing. Its source is resumed too, and writes. The destination then reads blocks that its memory does not expect.
If it writes, it revokes the source, and continues on a disk that another copy of the guest has changed. libvirt resumes the source by itself if the destination's last reply is lost.

**Cause.** Both attachments are active until the destination's first write, because the controller cannot see the switch-over. No hook of libvirt runs at that moment, QEMU reads the disk
before it, and an idle guest sends nothing after it. Revoking the source earlier would stop the guest of every cancelled migration.

**Avoidance.** `virsh migrate --suspend`, and `virsh resume` on the destination only after success, as in `docs/vm-hosts.md`. Then only one of the two ever runs.

**Test.** `AttachmentTraceTest.ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead` is an expected failure.
