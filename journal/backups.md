# Incremental backups, rollback and compaction

**Problem.** An incremental backup was 56 lines of shell, needed a qcow2 image and a running QEMU, and became a full one after each crash or migration of the guest.

Options without a number were rejected by reasoning.

## Where a send runs

| Option | Result |
|---|---|
| In the source controller, with a private NBD option for the target's commands | Planned, to share the loop with a live move that is not built. It needs client credentials, jobs and a second admin protocol in the controller. |
| **In `ecvol`, as a client of both sets** | Chosen. The admin API and the agent already provide TLS and hide failovers. The data passes through one more process. |

## What makes a copy trustworthy

| Option | Result |
|---|---|
| Read each GiB back after writing it | Misses a write of another client between an interruption and the repetition. |
| A stored attachment that excludes other writers | The agent takes no label, and a forgotten one blocks the volume. |
| **Snapshot the target, compare it with the source wherever either side has changed, then name it** | Chosen. The stored offset becomes a hint that cannot falsify a backup. The source is read twice. |

`--force` needs no rollback: it copies the union of both sides' changes. A snapshot's origin is a 64-bit value without the set's UUID, so it survives `adopt`, and 25 backups fit a volume's entry.

## Bookmarks

A bookmark is a snapshot whose log gets keys of the kind "unreadable", without a read. A reader that reached such a key by mistake would fail instead of answering.
The copies that its log took during the send stay until the next backup deletes the bookmark. Rewriting that log needs a second id for one entry, and is not built.

## Rollback

It rewrites the blocks that have a key, as ordinary writes, so later snapshots survive. The command drives it in calls of under a second, like `flatten`.
A takeover does not resume it, but keeps the volume closed. A pass over the keys before the commit finds lost blocks and the needed space, so that a refusal leaves the volume as it was.

## Compaction

An independent test showed that one old snapshot beside nightly backups keeps every night's log, until it expires.

| Option | Result |
|---|---|
| Rewrite a hidden log in place | It keeps at least one extent for each night. |
| Always merge it into the log before it | A send's temporary snapshot leaves a hidden log of which all is needed, so each backup would be copied twice. |
| **Merge it if at most half is needed** | Chosen. It only appends keys that a read would find next, so it has no stored state. |

After a takeover the merge starts a new extent, because finding the end of a sealed log would invalidate its index. It does not know of rebuilds, and only pauses for half of its time.

## A full target

A send reserved nothing. In a full set its writes made the last complete backup expire, and the new one then lacked the extent for its snapshot.

| Option | Result |
|---|---|
| Raise the target's reserve during the send | An interrupted send would leave the operator's setting changed. |
| **Count the allocated blocks that the copy overwrites, and refuse before the first write** | Chosen. The count is skipped if the whole volume would fit. It is an upper bound, and other writers can still take the space. |

A full target therefore stops the nightly backups with an error, instead of shortening their retention.

## Wrong guesses

- `--to https://...` was documented without an agent, and could not work by default: such a set refuses NBD clients without TLS. A wildcard listener was even taken for this machine's. The command now asks for `--to-address` first.
- A backup kept its source's name, also in another set of the same fleet. An agent opened it while the source's set failed over.
- The count of a rollback's extents left one block of each spare. The simulator has extents of two blocks, and the first random runs with a compaction divided by zero.
- `backup --all` was one atomic creation, so one volume at its limit stopped every backup. A refusing volume is now left out.
- A rollback that was repeated just after a kill was refused, because the first call still ran. It now waits.

## Measurements

`scripts/measure-snapshots`, on a 32-vCPU machine that other jobs kept at a load of 50 in the first run, and 110 in the second. The second skips windows without changes, whose gain this noise hides. They show orders of magnitude, and miss the target of 100,000 scattered blocks/s.

| | Run 1 | Run 2 |
|---|---|---|
| Full send of 2 GiB in a volume of 256 GiB, s | 12.4 | 15.7 |
| Incremental send of 200,000 blocks, s | 18.5 | 23.7 |
| Rollback of 200,000 blocks, s | 5.7 | 8.1 |
| First writes/s of one client: no snapshot, bookmark, snapshot | 27,000, 27,000, 16,000 | 23,000, 20,000, 12,000 |

A profile showed 1.2 s of the controller's time and about 1 s of the command's in loops over one flag for each block of the 256 GiB. With a search for the end of each run, and masks that are combined by words,
a send without any change took 0.64, 0.49 and 0.24 s instead of 2.74, 3.12 and 3.06 s (alternately, 2+1, at a load of 60). A sorted list of the changed blocks was rejected: 64 full logs would block a lane's thread for the sort.

The rest of that profile is flat. A scattered block takes four NBD requests, on one lane of each set. On a quiet machine, one run then gave:

| | Result |
|---|---|
| Full send of 2 GiB | 4.9 s |
| Incremental send of 200,000 blocks, with its verification | 3.6 s, or 55,000 blocks/s. **It misses the target.** |
| Rollback of 200,000 blocks | 1.9 s, or 104,000 blocks/s. Its code is unchanged, so the earlier miss was the machine's load. |
| First writes/s of one client: no snapshot, bookmark, snapshot | 108,000, 85,000, 54,000 |

The target's writes are first writes after a snapshot, so they alone limit a send to about that rate.
