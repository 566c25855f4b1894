# A set held about 12,000 snapshots

**Found** by an independent test by a model.

**How it showed.** A backup set with 900 volumes refused snapshots in its 13th night, although the manual promised about 45 for each of 4,096 volumes.

**Cause.** Snapshots could take half of the volume table of 1 MiB, and a backup's entry took about 65 bytes.

**Fix.** A list is packed once it or the table grows: each entry stores its differences from the one before, which takes about 25 bytes for a backup. Snapshots may take three quarters of the table
while the volumes need less, and a new one leaves 384 bytes of its block for attachments. The manual states the limit. 4,096 volumes with 14 backups would need 1.4 MB even so.
A larger table in the unused blocks of the catalog's extents was not tried: small sets lack those, and every takeover would read it.

**Tests.** `PackedSnapshotsTest`, `SnapshotLimitTest` and `test_documented_format_reads_packed_snapshots`.

**Cost.** The first packed list sets a feature flag, which 5.0.0 refuses.
