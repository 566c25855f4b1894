# Operating a fleet without a central service

[No manager](no-manager.md) exists, so each command and agent asks the sets. These decisions follow from that.

## Roles and repeated requests

The role is a certificate's organizational unit, with the prefix `ecvol-`. Without the prefix, an existing authority's `OU=operator` would have become an administrator at the upgrade.
The server uses the GnuTLS session of the NBD server, because cpp-httplib's own TLS server would bypass the limits for slow clients.

| Option for a repeated creation | Outcome |
|---|---|
| Succeed if name and size match | Rejected. Two tenants who both create `db` would share it. |
| A cache of answers in the controller | Rejected. A failover is the usual cause of a repetition, and loses it. |
| **Store a hash of the request, with its id, in the volume** | Chosen. Deletions and renames need no record, if they name the identity. |

## One name in two sets

Nothing can lock a name across sets. `fleet volume create` checks all sets before and after its creation, and undoes it if another set has the name. Of two concurrent
commands at least one sees the other, and both may fail. While a set is down it refuses, because an agent would otherwise open the new, empty volume in place of the old one.

An agent asks all sets with the private operation `find`. `NBD_OPT_INFO` would have logged `client_refused` in 26 sets for each start of a guest. It refuses
a name that two have. A reconnection uses the identity and the remembered set, so no other set can delay it.

The first version waited only 1 s for the other sets after the first match, so that a set that is down would block no other. An independent test got two wrong answers from it:

| Case | Result | Rule now |
|---|---|---|
| A backup gives a second set a volume `db`, and the first set fails over | The agent opened the backup, writable, in 3 of 8 failovers | A plain name needs an answer of every set, in the agent and in `ecvol fleet volume` |
| `db` is renamed, a new `db` is placed in another set, and the client's worker is killed | The client wrote the new volume, because only the old set lists it as a former holder | `find` names the process, and the old set refuses it |

Ignoring the volumes that hold backups would have fixed only that one source of equal names. The price of the rule is that a set that is down blocks plain names
in the whole fleet. Guests are not affected, because their definitions have the identity.

A worker runs one `attach` or `detach` at a time, until its outcome is known. That lock was first one for the process, so a `detach` in a set that was down
failed every open in the other sets after 20 s. It is now one for each set, by its UUID, because the fleet's file may rename a set.

## Layout

The file lists each set's drives and controllers, and `fleet plan` only prints them. A layout that is computed at each use would change when a server is added.

## Listing 10,000 volumes

`ecvol cluster up --servers 28 --sets 27 --data 3 --parity 2` with 371 volumes in each set, on a 32-vCPU machine with a load average above 40. Each cell has three runs, in seconds.

| `fleet volume list` | Sorting JSON objects | Sorting extracted keys |
|---|---|---|
| All sets answer | 1.13 to 1.43 | 0.86 to 1.01 |
| One set is paused and one is killed | 2.14 to 2.49 | 1.94 to 2.18 |

A set that is down costs the timeout, which was 1.5 s in these runs. With 1.2 s, and a load average of 38, the two cases took 0.36 to 0.42 s and 1.55 to 1.59 s. A hung standby costs nothing, because the first active controller's answer cancels the other requests.
An agent's open by name and one write took 0.4 s.
