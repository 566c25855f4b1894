# One writer, and one volume for each export name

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
