# The host agent

[Attachments](attachments.md) need a program on each VM host that knows when a process starts, ends or migrates. The same program replaces HAProxy, which could not repeat a request.
A guest behind it needed `reconnect-delay`, which libvirt 9.0 cannot set in a `<disk>` element, so libvirt could not even list the disk.

## One worker for each client process

| Option | Why not |
|---|---|
| One process for the host | Its restart or upgrade pauses every guest. |
| The same with systemd's descriptor store | It cannot restore a half-received request. |
| vhost-user-blk | libvirt 9.0 refuses `blockresize`, `domblkstat`, throttling and block jobs for it. |

The listener keeps no state. A worker exists exactly while its datagram socket accepts messages, so a new listener finds the old workers. The cost is 1.7 MiB for each guest, and one pause when a worker is killed.

## What changed from the first design

**A dead server is found by counting packets.** The design asked for a reconnection after 5 s without a TCP acknowledgement. `TCP_USER_TIMEOUT` also fires while the peer's window is closed, and the controller
reads nothing while a write waits for its rate limit. A write of 32 MiB at 2 MiB/s would have been repeated for ever. Linux sends no keepalive into a closed window either, and doubles the interval of its probes.
But the controller sends a keepalive every second, and `tcpi_segs_in` counts it. So the worker leaves a connection whose count has not changed for 3 s (`test_throttled_volume_keeps_its_connection`).

**A probe's answer covers every local connection.** The first version checked only the authors of unanswered writes. A write of a dead client that the worker had not yet read would have followed the answer, and counted as confirmed.
The worker now marks every closed client at each probe and each handshake. The answer lies behind the requests in transit, so the worker keeps those below 16 MiB, and the controller reads that far past a waiting write.

**Overlapping writes are sent one after the other.** Otherwise the repetition of one can undo another that was acknowledged, and that a read has seen.

**The marker of a migration is renamed, not deleted.** A guest with disks on two sets has two workers, and the second would not have found it. The first write ends the permission. Otherwise a guest that had once
migrated could have added the disk of any manual attachment.

**The sweep looks for workers in `/proc`.** The kernel's NBD client keeps its connection after `nbd-client` has ended. A listener that knew only its own socket's workers would detach that volume if another socket served it.
A refused `attach` also runs a sweep, because the 5 s of retries are shorter than the 10 s between sweeps.

**A worker connects only when a request waits,** and asks all controllers at once. Idle guests then send nothing in an outage, and a hung controller delays nobody.

## Growing a disk

QEMU learns an export's size only when it opens a node, and libvirt finds nodes by name. So `grow` moves the disk to a temporary node and back. The prototype used `blockdev-reopen`, which needs every option of the format node,
such as its secret and its cache mode, and QEMU does not report them. The monitor's `qemu-io NODE "reopen -o file=NEW"` keeps the other options, and works for raw, qcow2 and LUKS.

## What the real tools showed

- `virsh blockcopy` of a LUKS disk to a volume of the same size fails if libvirt creates the header. The recipe copies the header, and reuses it.
- `systemctl reload libvirtd` needs `/bin/kill`. On a host without procps, libvirtd never found the hook. The package now sends the signal through systemd.
- Debian 12's kernel does not check connections to Unix sockets under AppArmor: a confined guest started without the package's rule. The rule stays for kernels that do, and is untested on them.
- `gnutls_record_cork` discards a pending key update, so small buffers are now gathered into records by hand.

## Faults

Two campaigns through the agent with TLS (seeds 11 and 12) had 815 faults, among them 73 kills of the listener, 72 of the worker and 72 pauses of it, and no violation.

## Speed

`scripts/measure-agent`, with one run of 2 s for each cell, on 32 cores at a load of about 50. The runs differ more than the routes do, so the table shows only that the agent and HAProxy are of one order.
The targets of 100,000 requests/s and 1 GB/s for one volume need an idle machine: here the direct connection missed them too.

| | Direct | HAProxy | Agent | Agent with TLS |
|---|---|---|---|---|
| Read at depth 1, median µs | 66 | 261 | 59 | 204 |
| Write at depth 1, median µs | 151 | 189 | 218 | 293 |
| 4 KiB reads/s | 74,000 | 42,000 | 34,000 | 25,000 |
| 4 KiB writes/s | 42,000 | 29,000 | 38,000 | 21,000 |
| 1 MiB reads, MB/s | 920 | 444 | 607 | 393 |
| 1 MiB writes, MB/s | 378 | 358 | 421 | 451 |

The workers of 200 clients with TLS had 338 MiB. They used 0.08 cores at 2 requests/s each, and 2.45 cores at 100.
