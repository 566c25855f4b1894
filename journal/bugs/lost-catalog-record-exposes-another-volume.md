# A lost record of the catalog exposes another volume's data

**Found by** three independent testers (models). A code review (a model) added the lost release.

**How it showed.** The record of an allocation was lost, with or without `ecvol recover --accept-data-loss`. The extent was free again and held the volume's data, which its next owner read.
A deleted volume whose record was lost returned with zeroed extents.

**Cause.** A free extent counted as zero, and extents were zeroed, on the word of records that were only in the journal.

**Failed attempt.** Each allocation first waited until its record was trimmed. That is the simplest rule, but eight first writes in turn then took 154 ms in a test that allows 80 ms, and every first write would wait behind a hung member.

**Fix (V1, V2).** An allocation waits for one checkpoint, which proves its commit, so its loss always stops the recovery. If the operator gives such a record up, the checkpoint that cuts the journal sets `has_lost_catalog_record`,
and every free extent is drained and zeroed again. The zeroing of any extent waits until the record that took it from its volume is trimmed.

**Sets of earlier releases.** Their allocations are not proved. With 3.0.0 killed after a first write, and `recover --accept-data-loss` after the upgrade, another volume read those 64 KiB in 4 of 4 runs
(`checkpoint_interval` was 350 ms to widen the window). So an earlier superblock without a clean stop counts as having `has_lost_catalog_record`, and all its free space is zeroed again.

**Cost.** A first write to an extent takes one more round trip to the disks, which was not measured. After the consent all free space counts as `freeing_bytes` until it is zeroed. The ranges whose allocation is given up read as zeros.

**Tests.** `*LostAllocationTest.*` `LostCatalogRecordTest.*` and `test_free_extents_of_a_crashed_set_are_zeroed_before_their_use`.
