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
| A lineage of term nonces in each checkpoint | It would recognize a disk of a diverged copy with the same UUIDs. An uncommitted checkpoint looks diverged too, which at first seemed to need many rules. It was built later, [as below](#a-copy-that-has-run). |

A moved set forgets the addresses that were not listed. Without that, it would connect to the original of a member whose copy was
down, after the takeover had passed every check.

`ecvol adopt` changes the set UUID and keeps the disk UUIDs, because the journal's checksums are seeded with them. Its first version used the
check of `format`, which also watches the recorded peers, and so refused every copy of a set that was running again.

## A copy that has run

A copy that starts while the originals are unreachable is byte for byte a moved set, so it must be allowed to start. Afterwards the two had
the same UUIDs and counted the same terms. One disk of the copy in the original's chassis brought the newer checkpoint: the original's
disks counted as outdated, or the copy's as a current member.

**Both have run.** Each term has a nonce, and a checkpoint lists the terms of its ancestry. The objection that an uncommitted checkpoint looks
diverged needs one rule only: compare a lineage with what the other side knows to be *committed*. Every later checkpoint of one set
descends from that. This needs no sign of a move, so it also covers a copy on another machine with the same device names.

**Only the copy has run.** The originals are then true ancestors, and look like members that missed the move. Only their location differs, so a
move records the addresses or the serial numbers that it has left. A disk there with a checkpoint from before the move is not used.

| Option | Verdict |
|---|---|
| After a move, accept no late member without `disk online` | Disk servers that boot at different times would each need a command. |
| Keep the former addresses for ever | Two controllers that reach the same disks over different networks move the set at each failover, and would lose a member that was absent. A takeover that finds its members at former addresses therefore forgets that move. |
| Fall back to the originals if the copy has too few disks | That would silently serve old data. |

**An original at the address of its copy.** Without a serial number it has exactly the bytes and the location of that member after a
rollback, so release 2.0.0 rebuilt it, and this file called the case undecidable. That was the wrong question: refusing a disk that was rolled
back to before a move costs one command, and overwriting an original destroys a backup. A disk is now refused if a move lies between its
term and the term that its member has confirmed. Refusing every outdated disk was rejected, because an ordinary rollback would then need an operator.

If all disks are originals, nothing on them shows the copy. So the daemon's file of addresses also holds the last committed term and its nonce, and
a standby takes over no disks whose lineage lacks them. A standby that sees a controller running adopts that controller's term.

**What no controller can decide.** A controller without that file serves the originals. One original is still rebuilt if its copy ran at the
same addresses without serial numbers, since no move was visible. Two sets that diverged more than 64 terms ago, and whose term numbers are that far apart, are compared by their checkpoint ids only.

## Serial numbers

The checkpoint stores each member's model, serial number and slot. A drive with another serial number is no member, also at a takeover.
Refusing that without exception would stop a set whose drives were all copied, or whose new host adapter reports other numbers, and
`disk online` needs a running set. So k other drives and no recorded one count as a move.

## Duplicates of one member

The higher write count was rejected as the criterion: a corrupt slot lowers the original's, and an interrupted `dd` has the same count
and none of the data. The recorded address decides, and without a disk there neither is used.

## A configuration whose disks are all gone

Scanning `/dev` finds no NBD disk, and a warning fixes nothing. The daemon stores the members' addresses in a file. The file counts only for the same
list of configured disks, and not if those hold another set, so it cannot lead a controller from a copy to the originals.
