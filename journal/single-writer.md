# One writer, and one volume for each export name

Release 5.0.0 replaced this rule by [attachments](attachments.md).

[one-connection-and-live-writers.md](one-connection-and-live-writers.md) has since changed who may take a volume, and when the record of a name ends.
Later changes are in `bugs/`, beginning with [only-guest-is-fenced.md](bugs/only-guest-is-fenced.md).

## Problem

The first write on a connection to a single-writer volume closed the older connections. Two QEMU processes with `reconnect-delay`
therefore took turns, each reconnecting as the newest, and every write of both succeeded. Readers were closed too. Separately, an idle
QEMU that reconnected after its volume had been deleted and created again wrote to the new volume.

NBD tells the server only an address, a TLS identity and an export name. A client does not say whether it will write.

## Who writes

| Option | Verdict |
|---|---|
| Refuse a second connection | It keeps out readers and the destination of a live migration. |
| The first writer keeps the volume | The source of a migration is still connected when the destination writes, and a dead host never leaves. Both would need an operator's command at the right moment. |
| A lease that expires | An idle VM sends nothing, and a migration would pause for the length of the lease. |
| **The last to begin writing keeps it, and the former writer is fenced durably** | Chosen. Each client can take the volume once, so they cannot alternate. |

The former writer keeps its connection and gets `EPERM`. A fenced client is still offered a writable export, so that a paused VM can go
on after `volume readmit` without being reopened.

A fence ends when its connection ends with `NBD_CMD_DISC`. A plain close is not enough, because a proxy or a network fault causes that too,
and the client then reconnects.

Two clients on one host with the same export name cannot be told apart after a reconnection, and the newer one is usually the same client
reconnecting. The server probes the older connection. If it is alive, the name itself is fenced until that connection ends, and only the
writer's current connection writes. After a change of controller neither writes until the operator decides. Letting the first to write win
would be more available, but it may be the one with outdated caches. Random labels in the printed settings make the case rare.

## Which volume

The printed export name carries the volume's identity. Protecting plain names too was considered:

| Option | Verdict |
|---|---|
| A name that was used before needs the identity | It breaks every script that deletes and creates a volume and then opens it by name. |
| Refuse to delete a volume whose clients were lost in a restart | A client that reconnects cannot be matched with the lost one, so every deletion after a failover would need to be forced. |
| **Record the clients of the plain name, and refuse the name's next volume to those that never finished** | Chosen. |

A client is recorded with the volume when it opens the plain name, and removed when its last connection ends with `NBD_CMD_DISC`, or with a
close or a reset that does not come from a proxy. Deleting or renaming the volume moves the remaining clients to the catalog's header, in the
same transaction. A script whose clients end, even by `SIGKILL`, notices nothing. The record is written in the background, because a set
that cannot commit still answers reads. So a controller that crashes within one commit of a client's first connection does not record it.

The rest cannot be decided. After a restart, these two histories send a server the same bytes from the same address:

1. The lost client reconnects and finishes. A script then re-creates the volume and opens it by name, which 1.0.0 documents.
2. The lost client stays idle, and another program on its host opens the volume and finishes. The volume is re-created, and the lost client
   opens it by name.

The first must succeed, so the second does too. A label or the identity in the export name tells them apart. Every URI and every QEMU and
libvirt setting that `ecvol volume show` prints has the identity, and the guide for VM hosts uses only those.
