# A send makes completed backups expire

**Found by** independent tests by a model.

**How it showed.** In a target that was short of space, a send made earlier backups expire, also those of other volumes, and could still exit with 0.
After the source had lost its bookmark, a change of 2 MiB expired all four backups of a volume of 32 MiB that had a reserve of 24 MiB.

**Cause.** A send overwrote its target in place and reserved nothing. A first fix compared the free space once, which any other writer could take afterwards.
A full copy also wrote equal blocks, whose old content the target's snapshots then kept.

**Fix (S3).** The controller reserves the space durably before the first write, or the send fails with nothing changed. Each block is compared before it is written.

**Cost.** The copy reads each candidate block of the target. In a set without space for all candidates, it reads both sides once more to count those that differ.

**Tests.** `test_send_keeps_its_space_while_it_is_interrupted`, `test_equal_blocks_cost_no_space_in_a_full_copy`, `test_write_to_a_full_vault_expires_no_backup`,
`test_restore_works_into_a_well_filled_set` and `test_full_target_refuses_a_send_and_keeps_its_backups`.
