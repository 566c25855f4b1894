# A write to a damaged row loses itself or another block

**Found by** independent testers (models) of media errors and of the write path, and in a fault campaign of version 3.0.0. A code review (a model) added the case of absent parities.

**How it showed.** All cases had media errors that ended later.

- A write to an intact block, while four other blocks of its row were unreadable, did not survive the loss of its own disk.
- A write during 3 s of media errors on both parities lost another block of the row, which had one dead sector.
- A write to a bad block was lost if its member failed during the destage.
- With both parity members absent, a write read nothing and made both parities dirty. A dead sector of the row was then lost, although every disk returned.
- After a crash, a row whose replay needed an unreadable block was given up after five times `spare_timeout`.

**Cause.** The destage had to empty the journal, so it completed a row of fewer than k blocks with zeros, and replaced the parities that the real blocks needed.
A gate, a timer and a limit of 256 blocks only postponed that. It also marked an omitted parity as dirty before it knew that its read would succeed.

**Fix.** A write leaves the journal only into a row that has k known blocks before and after it, or whose unknown blocks it overwrites (A11).
Every other row is undestageable or undetermined, without a time limit. A parity is omitted only after the read. A row without a spare block is read whole
before a valid block of an absent member is omitted. The gate, the timers and the destage's placeholders are deleted. Health reports `WRITES_HELD`.

A volume with undestageable blocks could not add more, which would now keep a client from overwriting the second bad block of a row. So a lane admits such
blocks while they fit one compaction record. The zeros for bad blocks after a volume's end needed the same exemption.

**Cost.**

- Beyond 256 held blocks in a lane, a partial write to a damaged row fails. Version 3.0.0 acknowledged it and lost data.
- Held writes prevent a clean stop.
- While p members are absent and not replaced, the first write to a row that omits a block reads k - 1 blocks in place of two or none. A rebuild has no such cost, because its omitted blocks are invalid already.

**Tests.** `HeldWriteTest.*` and `UndeterminedWriteTest.*`. All nine failed before the fix.
