# Attachments: the controller stores who may write

## The problem

Up to 4.0.0 the controller inferred the writer from TCP state, timers, labels, start notifications and the heap addresses in QEMU's cookies
([single-writer.md](single-writer.md)). That took about 2,900 lines, and caused 16 of the 45 known issues. Six of them lost data. `volume delete` also deleted the disk of a guest that had been idle since
a restart. Each fix added a flag, until one connection had 29 booleans, and none of it ran in the simulator.

The cause was missing information: NBD does not say that a process has started, has ended, or is the destination of a migration. A program on the VM host knows all three.
So `ecvol-agent` states them, and the controller stores them. `docs/access.md` has the rule.

## The model

A breadth-first search explored the protocol on one block before it was built: no violation in 1,378,236 states (3 processes, 2 writes, 1 fault, 1 eviction). Messages take any time, and the controller need never learn
that a connection was abandoned. Removing any one rule gave a violation. Each shortest trace is now a test of the real code, in `AttachmentTraceTest`:

| Without this rule | Test |
|---|---|
| An attach is refused beside an active attachment | `SecondStartIsRefused` |
| Only the holder's guest may join as a destination | `DestinationOfAnotherGuestIsRefused` |
| No destination joins beside a revoked entry | `EvictedGuestCannotMigrateBesideItsSuccessor` |
| No destination joins two active entries | `SecondDestinationIsRefused` |
| An attach returns the process's existing entry | `ProcessThatLostItsWorkerGetsItsEntryAgain` |
| A revoked entry stays until its process has ended | `RevokedEntryStaysUntilItsProcessIsDetached` |
| A write revokes the earlier entries | `FirstWriteOfTheDestinationRevokesTheSource` |
| Nothing is revoked before that write | `DestinationRevokesNothingBeforeItWrites` |
| A revocation closes the connection | `EvictionClosesTheConnection` |
| A handshake closes the older connection | `HandshakeClosesTheAbandonedConnection` |
| Closed connections are drained | `EvictionWaitsForTheRunningWrite` |
| A change is stored first | `AttachmentSurvivesAFailover` |
| No timer ends an attachment | `AttachmentWithoutAConnectionNeverExpires` |
| One direct connection writes at a time | `OneDirectConnectionWritesAtATime` |
| It writes only without an active attachment | `DirectWriteIsRefusedBesideAnAttachment` |
| It prevents an attach | `AttachIsRefusedBesideADirectWriter` |
| A write after another client's closes its connection | `WriteAfterAnotherClientsWriteClosesItsConnection` |
| (An assumption) A source is not resumed beside its destination | [An open bug](bugs/resumed-source-of-a-migration.md) |

The first version of the model let a source have two destinations. After one had taken over, a resumed source could complete the second migration with its outdated guest.
`AttachmentRandomTest` checks the model's three properties on the real engine, and `AccessRuleTest` enumerates the rule's states with shared volumes and manual attachments, which the model omits.

## Where the first design was wrong

**A commit that times out.** The design closed the volume's connections after an unknown outcome. But the clients reconnect at once, the handshake sees the old list, and the revocation commits afterwards,
beside an open connection. Waiting for the outcome under a lock would stop handshakes in an outage. Instead, the state machine adopts a list only by `LoadEvent`, and that event closes every connection which the list
does not admit. Every handshake and every change loads the list first, so nobody can rely on a late commit before it has had its effect (`AttachmentTimeoutTest`).

**Early reply bytes as probes** were to be deleted. A direct client of a shared volume has nothing else. If it is killed with a write in its kernel's send queue, that write arrives before the end of the connection, and overwrites
a successor's (`test_late_write_never_follows_a_request_on_another_connection`). A keepalive does not help, because a closed socket with unsent data acknowledges it, and only new data gets a reset.
Closing the connection at each conflict stops fio's jobs. So direct clients keep that probe, in `nbd/probe_sender.cc`, and the agent gets a message of its own.

**Names.** The design protected only the reconnections of a worker, which uses the volume's identity. A guest whose worker was killed opens the plain name again, and would have attached a later volume of that name.
An attachment now has a flag, from which a rename or a deletion makes a former holder of the name. An entry in `name_holders` would have cost 40 to 70 bytes for each volume.

**Counting writes at their completion** is what the model does for the rule on first writes. The server counts them at their start, because C2 already makes a later connection's reads wait for them.
Otherwise the running writes of a killed program would close the connection of the next one, which need not be able to reconnect.

## The catalog

The volume table has 254 bytes for each volume. With its ids as text, an attachment takes about 180 bytes and a volume's entry 80. Hexadecimal ids and UUIDs are therefore stored as bytes, and an attachment takes 97 plus its host name.

Tagged entries for the whole table would have needed a rewrite of every block at the upgrade, and a block that 4.0.0 has filled might not have fitted. The tagged fields follow the old entries instead, where earlier versions have zeros.
For the same reason a writer record is converted in memory at each load, and on disk only at the entry's next change. That also works with a damaged catalog.

4.0.0 let an eviction stand in for a fence that a damaged catalog refused, until the next change of controller. That is gone: a revocation that a failover can undo is none. Such a volume keeps its holder until `catalog restore`.

## What no rule can do

**A write that a third-party proxy holds.** Take two runs in which a proxy holds client A's write, and B then reads the block or, on a shared volume, writes it. In one, A died before B's request. In the other, A lives and waits.
A proxy that acknowledges bytes and has not reported the close sends the server the same packets in both, for any finite time. The write must not start in the first. In the second, it must start or A's connection must be closed, and NBD
lets no server ask its client anything else. A client that does not reconnect then gets an error without any fault. 4.0.0 chose that for declared proxies, and it was a known issue of its own.
The agent removes the need for a proxy, so the case is a limit. Two expected failures in `tests/e2e/test_abandoned_connections.py` show it.

## Figures

A 4+2 set in memory on a machine at a load of 50, three alternating runs, with one direct client:

| | 4.0.0 | Attachments |
|---|---|---|
| First write of a connection, median of 100 | 709, 940, 922 µs | 562, 563, 528 µs |
| 4 KiB writes/s at depth 64 | 36,700, 33,900, 32,000 | 34,100, 29,700, 34,100 |

A direct writer is no longer stored, which saves its first write a commit. The rates do not differ beyond the noise of that machine.

A QEMU 7.2 with the printed settings of 4.0.0 wrote 4,000 blocks while its controller was replaced by the new program, once after a kill and once after a clean stop. No write failed, and every block was right.
