# Telling a set from its copy

**Problem.** A controller that was given only copies of a set's disks followed the addresses in their superblocks, and took the
originals over. Of two disks with one superblock it used the one whose address sorted first. A copy is identical byte for byte, so
nothing on a stopped disk tells the two apart. Two documented uses had to go on working: a configuration that lists only some members,
and one that lists them under other names than the superblocks record.

| Option | Verdict |
|---|---|
| Never follow recorded addresses | Every replacement would need a change of the configuration on each controller. |
| Ask the drive for a serial number | An NBD disk has none. The search for a moved member uses it where it exists. |
| Follow them only if a listed disk is at a recorded address | **Chosen.** Alone, it breaks a configuration of aliases. |
| Prove an alias by a write | **Chosen** as its complement. Two addresses are one disk if both change and show the same nonce. A running controller supplies the changes. On an idle set, the standby repeats the promise of one listed disk, which changes nothing else. |
| Compare write counts instead of a nonce | Two controllers that start from identical disks write identical counts and terms. |
| Give a set a new UUID whenever it has moved | A move is the common case. Monitoring labels would change, and a member that arrives late would need a full rebuild. |
| A lineage of term nonces in each checkpoint | It would recognize a disk of a diverged copy with the same UUIDs. An uncommitted checkpoint looks diverged too, and the rules for that were not worth it. Not built, so `ecvol adopt` is the only protection if an operator mixes two such sets. |

A moved set forgets the addresses that were not listed. Without that, it would connect to the original of a member whose copy was
down, after the takeover had passed every check.

`ecvol adopt` changes the set UUID and keeps the disk UUIDs, because the journal's checksums are seeded with them. Its first version used the
check of `format`, which also watches the recorded peers, and so refused every copy of a set that was running again.

## Duplicates of one member

The higher write count was rejected as the criterion: a corrupt slot lowers the original's, and an interrupted `dd` has the same count
and none of the data. The recorded address decides, and without a disk there neither is used.

## A configuration whose disks are all gone

Scanning `/dev` finds no NBD disk, and a warning fixes nothing. The daemon stores the members' addresses in a file. The file counts only for the same
list of configured disks, and not if those hold another set, so it cannot lead a controller from a copy to the originals.
