# Bugs

This directory has one file for each bug that was found: who found it, how it showed, its cause, the fix or the attempts, and its tests.

The table lists the bugs that are open, in the order of the README's [known issues](../../README.md#known-issues). Each has a strict expected failure, which fails once the bug is fixed.
`Suite.Name` is in `tests/simulator` and uses `expect_known_bug`. `test_*` is in `tests/e2e` and has an `xfail` mark. A test shows one sequence, and not every condition of its entry.

| Known issue and its file | Expected failures |
|---|---|
| [A copy to a disk with unreadable sectors loses blocks](copy-retires-the-only-readable-disk.md) | `DiskSwitchTest.SourceSuppliesAnUnreadableBlockOfItsCopyWhilePOthersAreDead` |
| [Writes after a failed switch to a former disk reach neither disk of the member](write-after-a-failed-switch-reaches-neither-disk.md) | `FormerDiskFailureTest.WriteAfterAFailedSwitchReachesTheReplacement` |
| [Blocks stay bad after their media errors have ended](replay-made-a-loss-final.md) | `ReplayedBadRowTest.ParityRestoresTheBlocksAfterAShortTermOfAnEarlierRelease`, `RestoredRowTest.BlocksStayReadableAfterACrashBeforeTheNextCheckpoint` |
| [Blocks beside a bad one stay bad](earlier-discard-makes-a-loss-final.md) | `DiscardedNeighborTest.ParityRestoresABlockBesideThreeReturnedPlaceholders` |
| [Intact blocks read as errors after a restart](state-log-overflow-made-losses-final.md) | `WidenedMarkTest.BlocksBetweenCorruptOnesAreReadableAfterARestart` |
| [A dead client's late write can overwrite a newer one](late-write-behind-a-proxy.md) | `test_write_that_a_relay_holds_never_overwrites_a_newer_one[shared]`, `test_late_first_write_of_a_killed_destination_overwrites_nothing[undeclared]` |
| [An outdated process of a guest can take its volume back](duplicate-guest-overwrites-its-successor.md) | `test_duplicate_is_refused_while_neither_guest_has_a_connection`, `test_unfinished_migration_to_its_host_does_not_admit_a_replaced_guest[killed]` |
| [Another client can take the volume of an idle writer](idle-writer-loses-its-volume.md) | `test_idle_writer_with_a_temporary_label_keeps_the_volume`, `test_writer_from_before_the_upgrade_keeps_the_volume`, `test_guest_from_before_the_upgrade_keeps_an_unprotected_volume`, `test_second_program_without_a_label_is_refused` |
| [Another client can take the volume of an idle, migrated guest](migrated-idle-guest-has-no-volume.md) | `test_destination_without_any_request_keeps_the_volume_after_a_proxy_close`, `test_idle_destination_on_the_host_of_its_source_keeps_the_volume` |
| [Another client can take the volume of a guest that grows its disk](grow-releases-a-guest-that-has-not-written.md) | `test_guest_that_has_not_written_keeps_the_volume_through_a_grow_with_lost_connections` |
| [A block can change after it was read](late-write-behind-a-proxy.md) | `test_read_of_another_client_fixes_the_outcome_of_a_held_write` |
| [Connections that write the same blocks are closed](late-write-behind-a-proxy.md) | `test_direct_connections_that_write_one_block_in_turn_stay_open` |
| [A program that exits without `NBD_CMD_DISC` stays the writer](ended-process-refuses-the-only-client.md) | `test_close_behind_a_proxy_frees_the_volume`, `test_guest_that_is_killed_behind_a_proxy_after_a_read_releases_the_volume`, `test_exit_after_a_cancelled_migration_behind_a_proxy_releases_the_volume` |
| [A guest stays the writer after a proper exit](cancelled-start-releases-the-writer.md) | `test_proper_exit_after_a_proxy_close_releases_the_volume`, `test_exit_after_a_killed_second_start_on_its_host_releases_the_volume` |
| [A killed destination of a migration fences the running guest](late-first-write-of-a-destination.md) | `test_source_writes_after_the_late_first_write_of_its_killed_destination` |
| [A guest without start notifications can be fenced](only-guest-is-fenced.md) | `test_guest_without_start_notifications_migrates_back_after_a_restart`, `test_guest_without_start_notifications_writes_after_many_killed_programs` |
| [A guest that returns to a host stays fenced there](cancelled-migration-lifts-a-fence.md) | `test_guest_on_a_fenced_host_replaces_its_connection_before_its_first_write[False]`, `test_guest_returns_to_the_host_of_a_late_write` |
| [A guest that has not written yet is fenced](replaced-client-is-forgotten.md) | `test_guest_writes_after_64_later_clients` |
| [A guest can be refused after a shared volume's switch to one writer](switch-to-one-writer-forgets-the-running-guest.md) | `test_guest_that_wrote_to_a_shared_volume_keeps_it_through_its_next_start` |
| [The upgrade fences a guest](ended-process-refuses-the-only-client.md) | `test_guest_that_grew_its_disk_beside_a_fence_writes_after_the_upgrade` |
| [A guest whose qcow2 image has a backup's bitmap can fail to start](write-precedes-the-start-notification.md) | `test_guest_that_writes_before_its_start_notification_starts_after_a_kill`, `test_guest_that_writes_before_its_start_notification_starts_on_a_fenced_host` |
| [Unreadable rows of the checksum table can fail all writes](blocked-merge-keeps-a-replacement-rebuilding.md) | `BlockedMergeTest.RebuildEndsWithAFullJournal` |
| [The recomputation of lost checksums stops](undetermined-row-stops-the-recomputation.md) | `UndeterminedWriteTest.LaterRowsGetTheirChecksums` |
| [A disk failure during a write to a damaged row can fail all writes](held-home-write-stops-all-writes.md) | `HeldWideRowTest.IntactRowsStayWritable` |
| [Writes to intact rows can fail](late-replies-during-long-media-errors.md) | `FaultyRowWriteTest.BurstToManyHungRowsFailsNoWriteToAnIntactRow` |
| [A reply can take more than 5 s](late-replies-during-long-media-errors.md) | `HeldRecordTest.WriteThatADiskHoldsAfterAnOutageMeetsTheBound` |
| [A read of a row with hung sectors can take more than 5 s](late-answer-delays-a-hung-read.md) | `LateAnswerTest.HungRowGetsItsErrorInTime` |
| [A slow disk can delay writes for more than 5 s](earlier-slowness-delays-an-eviction.md) | `SlowZeroingTest.WriteMeetsTheBoundAfterAnotherDiskWasSlow` |
| [A write can take more than 5 s](late-end-of-an-outage-delays-a-reply.md) | `LateUnblockingTest.WriteMeetsTheBoundAfterAnOutageOfAnyDuration` |
| [The whole range of an interrupted trim fails](long-trim-is-not-atomic.md) | `UndecidedTrimTest.WholeBlocksAreReadable` |
| [A trim above 32 MiB can fail with `ENOSPC`](long-trim-times-out-in-a-full-table.md) | `LongTrimTest.SlowDisksFailNoTrimInAFullVolumeTable` |
| [A restart during a failed switch to a former disk leaves the set without a quorum](former-disk-fails-after-its-trial-checkpoint.md) | `FormerDiskFailureTest.SetStartsAfterACrashBeforeTheSwitchIsReverted` |
| [A former disk does not return by itself](former-disk-is-no-part-of-a-quorum.md) | `ReplacedDiskTest.AdoptionAcceptsTheFormerDiskAsOneOfKDisks` |
| [A copy to a much slower disk is cancelled](slow-copy-target-does-not-switch.md) | `SwitchHoldTest.SlowTargetBecomesTheMemberUnderLoad` |
| [A standby interrupts the controller several times](slow-disks-starve-the-lease.md) | `SlowWriteStandbyTest.NeverPreemptsTheController` |
| [A standby that fails during a takeover can cost one later failover](failed-takeover-costs-a-failover.md) | `FailoverTest.PromiseDeposesNoControllerOfANarrowSetWithPDeadMembers` |
| [Slow senders can delay another volume's requests of over 2 MiB](one-tenant-stalls-another.md) | `test_almost_complete_payloads_do_not_hold_up_another_volume` |
| [A guest with a qcow2 image gets I/O errors until it is started again](outage-at-a-migration-closes-a-qcow2-image.md) | `test_qcow2_image_is_usable_after_a_failed_migration[True]` |
| [A guest can resume 2 minutes after the controller](slow-resume-after-a-power-loss.md) | `test_unacknowledged_request_is_retransmitted_within_5_seconds[60-ecvol-client.conf]` |
| [The first start after an upgrade from 1.0.0 waits](upgrade-waits-for-replaced-listed-disks.md) | `SetBindingTest.FirstStartServesAlthoughOneOfTwoListedDisksWasReplaced` |
| [An upgrade needs `recover --accept-data-loss`](upgrade-during-a-catch-up-needs-consent.md) | `UnlistedDiskJournalTest.TakeoverNeedsNoConsent` |
