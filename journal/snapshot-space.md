# The space of snapshots

**Problem.** In 5.0.0 an undo log grew into the free space, and a full set gave up the oldest snapshot to admit a write. So default settings
[lost snapshots](bugs/full-set-expires-snapshots.md) and [completed backups](bugs/full-target-expires-backups.md), and a reserve [did not always help](bugs/snapshot-expires-within-its-reserve.md).

**Rule.** Neither a live write nor a snapshot may fail for space, so the refusal moves to the command that promises the space. `snapshot_space.cc` computes what a volume reserves,
where an extent comes from and who may expire. Every change of a volume's entry passes one check, and holds the larger of its old and its new reservation during the commit.

## What a snapshot reserves

Only the newest log takes keys, one for each block, and a copy only for a block that had data at the cut.

| Option | Result |
|---|---|
| The volume's size | Simple. It would refuse `snapshot create --all` for 300 empty volumes of 200 GB on 77 TB, which can overwrite nothing. |
| The extents that are allocated now | It grows with each allocation, so a takeover would find more reserved than the set has. |
| The extents with data at the cut, stored with the volume | Chosen. It is counted again just before the cut, because guests allocate extents during a creation. |

Until the cut, each extent of the old log also raises the new reservation, so it needs free space or waits. The first version allowed that excess, and after a crash took it from another volume.

The bound uses a weight of 1 for a key and 509 for a copy. A log leaves an extent only after a weight of 509 × (blocks − 1), in any order of keys, which a unit test checks.

## Duplicate keys

After a takeover, writes start before the log's keys are loaded, and save some blocks again. That was harmless while logs were unbounded. It now spends reserved space, again at each takeover.

| Option | Result |
|---|---|
| Writes always wait for the keys | Exact, but 300 volumes with 64 GiB of changes have 38 GB of keys. |
| A fixed slack | Enough takeovers exceed any. |
| A stored allowance for each takeover | Two commits of the catalog in each takeover |
| Count the waste again in each term | Chosen. A background *survey* reads the newest log in order, restores its bitmap and reports the waste. Until then the set holds back as many extents as that log has. If it lacks those, the first writes wait for the survey instead. A command that needs them is repeated after it; a random run showed that a refusal at once was wrong. |

An independent test broke two versions of the details:

| Case | First version | Second version | Now |
|---|---|---|---|
| Unreadable keys in a full set | Skipped for the term. 2 s of media errors made writes fail for good. | First writes waited for them. One bad block stopped the volume. | Writes go on, health warns, and the survey repeats until the keys return. Only a block that is rewritten meanwhile wastes space, which a later write may lack. |
| An explicit reserve | Duplicates spent it. | Writes always waited: 3.5 s for 38 volumes with 10 GiB of changes each. | The waste is added to the reserve, and stored with the entry when its log is sealed. |

The wait in a full set remains, and took 2.9 to 4.6 s for those 38 volumes of one lane. A stored allowance would remove it.

## Backups

Reserving an overwrite for each volume of a backup set would halve its capacity. A volume that only sends write therefore reserves what one send needs, and the ordinary amount once a client takes it into use.
It was proposed that an explicit reserve then lets its backups expire, to ease a recovery in a full set. That was rejected: the manual of 5.0.0 advised such a reserve as a protection.

A bookmark may expire. Protecting it would make every later temporary snapshot reserve an overwrite, because logs are dropped oldest first, and its loss costs only a full comparison.

## Snapshots of 5.0.0

They have no stored count. Each gets a reservation, all or nothing, if it fits. The first version kept it only in memory, and an independent test showed that a restart then computed a larger one and dropped it. A volume whose last snapshot is a copy, and which shows no sign of a guest, is taken for the target of a send and gets none;
otherwise an upgrade would reserve all free space of a backup set. A wrong guess expires no copy.

## Costs

A snapshot of a full volume needs the volume's size in free space. In a set with less free space than the newest logs of its protected volumes take, first writes after a takeover wait for those logs' keys.
A compaction takes one more commit of the catalog.
