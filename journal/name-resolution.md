# Resolving a name once

## The problem

Independent tests by models reached a wrong volume in five ways on 5.0.0: a [backup](bugs/failover-opens-a-backup.md), a [later volume or snapshot](bugs/name-is-resolved-again.md) after a kill or a migration,
and [another set at a listed address](bugs/any-address-answers-for-the-set.md). Each handshake resolved its name anew, and the first answer won.
Now `NameResolver` turns a name into an identity, and everything behind it uses only that. The alternatives below were weighed, and not built.

## A set that is down

| Option | Why not |
|---|---|
| One match wins after 1 s, as in 5.0.0 | It opened the backup in 3 of 8 failovers. |
| The same, without backups | A move between sets, a restore and `--set` also give two sets one name. |
| Remember each set's names from its last answer | A set that this host cannot reach may still create volumes. |

So a first open by a plain name needs every set, and fails after 20 s otherwise. An identity, a reconnection and a migration's destination need only their own set.

## A worker's kill

The catalog's name holders can only refuse, and know no snapshot. An attachment for each reader of a snapshot would need a commit for each open, and space in the volume's entry.
A file beside the worker's socket has the lifetime of the process, and needs no `fsync`.

The first design used the stored identity for every later open of the name. Then a guest whose disk `db` was renamed, and that gets the new `db` as a second disk, would see its old disk twice.
So the file counts lost connections. An open that replaces one gets the identity, and any other is refused after a rename. `grow` is such an open, and so has the label `+same`.

## A migration

Refusing the destination after a rename is safe, but the guest could then never leave its host. The catalog already lists the source as a former holder, and its attachments name the guest, so the set can tell.
The destination must be added to that list. Otherwise the second migration finds no trace, and takes the later volume.

A reader's entry stores no guest, so a set knows the source only if it has another of its disks. Otherwise any former holder of the name refuses the destination.
No set knows which snapshot a source reads, so a destination needs the nonce.

## Which set an address serves

An identity contains its set's UUID, and a plain name does not. A UUID in the configuration would be certain, but every existing file lacks it, and `adopt` changes it.
The agent remembers the UUID on which all addresses of a list have agreed, until all of them serve another one. Remembering the first answer would keep a wrong set for good if the right one was down at that time.

Without an agreement it asks every set that an address names within 1 s of the first. One case stays undecidable: the addresses have never agreed, the intended set is silent, and another set has the name.
