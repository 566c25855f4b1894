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

**The worker proposes an entry's id.** When the controller chose it, a worker whose `attach` had timed out could not tell a new entry from one of its killed predecessor, so a guest kept the disk that it had failed to add.
An entry whose worker was killed still stays until its process ends: nobody can tell an idle disk from a removed one. Nor can a listener tell its host's earlier boot from an idle twin with the same name and machine id, unless it stores its boot ids,
which a diskless host cannot do.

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

[The manual](../docs/agent.md#speed) has the table. The targets were HAProxy's latency, 100,000 requests/s and 1 GB/s for one volume. Without TLS, the medians meet all three.
One fio job had reached only 88,000 reads/s and 81,000 writes/s, more than on a direct connection. `ecvol-bench load` on a quiet machine showed that the agent was not the limit: its rates of 4 KiB equal the direct ones.
TLS misses the targets for small writes and for the bandwidth, and which end limits it was not measured.

The worker's own CPU time, under `ecvol-bench load` on an overloaded machine, bounds what it could pass:

| | Plain | TLS |
|---|---|---|
| 4 KiB read | 4.4 µs, or 230,000/s | 7.5 µs, or 130,000/s |
| 1 MiB write | 0.55 ms, or 1.9 GB/s | 0.82 ms, or 1.3 GB/s |

Untried: reading ciphertext ahead, because GnuTLS takes each record's header and body from the socket separately, and kernel TLS.

Workers poll for up to 50 µs, like every event loop. Without polling, three alternating runs gave 179 to 187 µs for a read and 317 to 350 µs for a write, against 185 to 224 and 268 to 358 with it.
200 clients at 100 requests/s took 2.94 to 3.15 cores, against 3.08 to 3.13. Neither difference exceeds the noise, so the default stays.

## The rates through the agent

`scripts/measure-agent` runs one fio job on one volume of a 4+2 set in memory. These are the medians and ranges of three runs of 1 s, on loopback in a virtual machine with 32 cores.

| | Direct | HAProxy | Agent | Agent with TLS |
|---|---|---|---|---|
| Read at depth 1, µs | 146 (142–155) | 198 (183–234) | 196 (185–224) | 228 (204–268) |
| Write at depth 1, µs | 234 (212–272) | 293 (245–326) | 293 (268–358) | 305 (301–342) |

The same set passes the rates below under `ecvol-bench load --threads 1`, which checks every read. The queue depth is 256 for random 4 KiB, and 16 for sequential 1 MiB.

| | Direct | Agent | Agent with TLS |
|---|---|---|---|
| 4 KiB reads, thousands/s | 236 (230–247) | 239 (216–250) | 164 (149–185) |
| 4 KiB writes, thousands/s | 105 (98–113) | 104 (85–108) | 83 (78–99) |
| 1 MiB reads, MB/s | 1,204 (992–1,273) | 1,111 (1,103–1,290) | 761 (697–869) |
| 1 MiB writes, MB/s | 1,765 (1,715–1,837) | 1,307 (1,267–1,393) | 804 (787–909) |

A worker has one thread. The workers of 200 clients with TLS take 339 MiB. They use 0.08 cores at 2 requests/s each, and 3.1 cores at 100.
