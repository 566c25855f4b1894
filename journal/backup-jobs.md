# What a backup job owns

The job of 5.0.0 recognized its snapshots by their names and kept its state in the order of its calls. Independent tests by models showed that it deleted received backups, skipped volumes with
exit status 0, and stayed in several states for good. Now `choose_backup_step` gets both volumes' stored state and returns one step. The command carries it out and asks again, so a failover or a kill
needs no logic of its own. That costs two `volume/show` requests for each of about six steps.

## Where the owner is stored

| Option | Result |
|---|---|
| A list of snapshot ids in an attribute | Not atomic with the creation, and one commit for each volume of a group |
| A field of each snapshot (chosen) | 7 bytes. The label stays in the name, which only narrows what the field has selected. |
| The same without a mark on an operator's snapshots | Saves 3 bytes, but such a snapshot could not be told from one of 5.0.0 |

On the source the field is a hash of the target's UUID and the prefix, so two targets keep two bookmarks under one label. A replaced target therefore leaves a bookmark behind, which the overdue alert names.
On the target it is a hash of the source volume's identity. A restored volume has another identity. Rewriting the entries for it could fail in a full list, so the target volume's attribute
`backup_owner` names the current source and the value that it uses. The backups of 5.0.0 have none, and count as having the fixed value 2.

## Who may write a target volume

The stored source, a source that has the original of the newest backup, or one that was restored from a backup and has sent none since. At first a volume that any set had restored also inherited the rotation and excluded the original. An independent test by a model
restored a live volume into a staging set, whose job then deleted all of the original's backups. Nothing tells that from a disaster, so only the same set inherits now, and the displaced source may take the target back once.
Another volume of the same set may too, after a swap of names or a recreation, but with its own value: an empty volume that replaces a deleted one must not rotate that one's backups out.
Refusing it, as 5.0.0 did, stops its backups. Renaming the old target was written first and removed, because it changes the names under which backups are restored.

`backup_owner` also lists the sets that the data has passed, and `--all` sends nothing to one of them. The original set alone is not enough: with A to B, B to C and C to B, copies would multiply between B and C.
Without any such rule, three nights of two sets left `east.west.east.west.east.db`.

## Unsent snapshots and full targets

An unsent snapshot is sent first, because a large first copy may need several nights. Sorting errors into those of the snapshot and those of the target would have left a stuck state for each mistake,
so any error but a lost connection replaces it. A new snapshot with bad blocks is deleted at once: left for the next run, it kept the set's health at a warning after the volume's repair.

Deleting backups until the new one fits would never stop, but one large change could then cost all older states, and a run that still failed would have lost them for nothing. So retention never goes below `--keep`,
except for the one backup that is due anyway, and only if the send has reported that its space suffices. Otherwise the run fails with an alert, and a lower `--keep` ends that.
A full list is the exception: the backups of a predecessor made `--keep 21` unreachable, and deleting one entry is known to suffice.

## The model

`tests/e2e/test_backup_model.py` first failed with two seeds, after 8 and 19 nights, by a mistake of its own: it expected a volume that returns to a former name to leave its earlier backups there,
and the job rightly continues their rotation. After that, seeds 2 and 4 passed 200 nights each, in 29 minutes. Seed 3 ended after 23 nights, when a lint beside it exhausted the memory limit.
The model has no volume with the name of a target, and so missed the two worst bugs of the first version.

## Alerts

The bookmark already has the time of the last success. A record of each success would take about 140 KB of the volume table with 4,096 volumes, so only failures are stored, on at most 64 volumes for each run.
A killed run stores none, and raises the overdue alert.
