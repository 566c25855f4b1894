# A block of another set's checksum log is believed

**Found by** an independent tester (a model) of disk damage. A code review (a model) added the table's regions.

**How it showed.** A reused disk lost one write of its rebuild, and kept a block of its former set's log. After a restart, intact blocks failed their check and became bad.

**Cause.** The header's CRC covered the location and the write version, which two sets with a similar history share.

**Options.** The keyed hash would not tell an adopted copy from its original, because they share the secret. Comparing each row with its parity costs reads at every takeover, and cannot name the wrong block with p = 1.

**Fix (K10).** From format version 4, the CRC is XORed with a mask from the set's UUID. The checkpoint lists each mask with its first term, so earlier blocks stay readable, and an adopted copy gets a mask of its own.
One pass of the merge then rewrites every region and frees every log row from before the last mask. It runs only while every member is in sync, and begins again after a restart, skipping the regions that are done.
Its flag also makes the first start zero the rows that a crashed merge of version 2.0.0 left half written.

**Cost.** That pass reads and writes the used part of the table once, up to 77 GB at the real size, and is not paced. Its effect on tenants was not measured. Until it ends, the old fault remains for the old blocks.

**Tests.** `ForeignChecksumBlockTest.*`, `UpgradeAfterCrashTest.*` and `*HeaderMigrationTest.*`, and the stored sets of versions 2 and 3.
