# Bugs

This directory has one file for each bug that was found: who found it, how it showed, its cause, the fix or the attempts, and its tests.

The table lists the bugs that are open, in the order of the [known issues](../../docs/known-issues.md). Most have a strict expected failure, which fails once the bug is fixed.
`Suite.Name` is in `tests/simulator` or `tests/unit` and uses `expect_known_bug`. `test_*` is in `tests/e2e` and has an `xfail` mark. A test shows one sequence, and not every condition of its entry.

| Known issue and its file | Expected failures |
|---|---|
| [The resumed source of a migration writes beside its destination](resumed-source-of-a-migration.md) | `AttachmentTraceTest.ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead` |
| [Behind a TCP proxy, a dead client's write can take effect late](late-write-behind-another-proxy.md) | `test_write_that_a_relay_holds_never_overwrites_a_newer_one[True]`, `test_read_of_another_client_fixes_the_outcome_of_a_held_write` |
| [Writes after a trim or a deletion can be lost](zeroing-omits-the-last-spare-block.md) | `SlowMemberDamageTest.OfflineMemberCostsNoWriteAfterATrim` |
| [A write can fail within a snapshot's reservation](unreadable-keys-spend-a-reservation.md) | `SnapshotKnownBugTest.UnreadableKeysFailNoLaterWrite` |
| [A volume refuses writes after two restores](unsent-snapshot-blocks-a-restored-volume.md) | `test_volume_is_writable_after_two_restores` |
| [A guest's writes fail on a volume with received snapshots](received-snapshots-fail-a-guests-writes.md) | `SnapshotKnownBugTest.VolumeWithReceivedSnapshotsBecomesWritableInAFullSet` |
| [The first writes after a takeover wait for a scan of the snapshots' newest logs](full-set-delays-writes-after-a-takeover.md) | `SnapshotKnownBugTest.FirstWriteInAFullSetDoesNotWaitForTheLogScan` |
| [Unreadable rows of the checksum table can fail all writes](blocked-merge-keeps-a-replacement-rebuilding.md) | `BlockedMergeTest.RebuildEndsWithAFullJournal` |
| [A restart during a failed switch of disks leaves the set without a quorum](former-disk-fails-after-its-trial-checkpoint.md) | `FormerDiskFailureTest.SetStartsAfterACrashBeforeTheSwitchIsReverted` |
| [A former disk does not return by itself](former-disk-is-no-part-of-a-quorum.md) | `ReplacedDiskTest.AdoptionAcceptsTheFormerDiskAsOneOfKDisks` |
| [A copy to a much slower disk is cancelled](slow-copy-target-does-not-switch.md) | `SwitchHoldTest.SlowTargetBecomesTheMemberUnderLoad` |
| [A reply can take over 5 s](flapping-outage-is-forgotten.md) | `PastBlockageTest.WriteThatAFlappingOutageHasDelayedEndsInTime` |
| [A standby interrupts the controller several times](slow-disks-starve-the-lease.md) | `SlowWriteStandbyTest.NeverPreemptsTheController` |
| [Slow senders can delay another volume's requests of over 2 MiB](one-tenant-stalls-another.md) | `test_almost_complete_payloads_do_not_hold_up_another_volume` |
| [A guest with a qcow2 image gets I/O errors until it is started again](outage-at-a-migration-closes-a-qcow2-image.md) | `test_qcow2_image_is_usable_after_a_failed_migration[True]` |
| [A server that loses links and then dies can stop its set](partial-partition-stops-a-set.md) | `PartialPartitionTest.SetSurvivesTheDeathOfAServerThatHasLostTwoLinks` |
| [`fleet server maintenance` leaves no record on a server without members](maintenance-misjudges-the-standbys.md) | `test_maintenance_of_a_server_without_members_counts` |
| [The end of a copy stops the set while its local source holds a hung read](hung-read-stops-the-switch-of-a-copy.md) | `DegradedSetTest.HungReadOfALocalSourceFailsNoRequestAtTheEndOfItsCopy` |
| [A hung local drive stops a controller that opens it while one of its queue limits is being written](queue-limit-of-a-hung-drive-blocks-the-control-thread.md) | None |
| [Trims of hundreds of clones at once can take over 30 s each](simultaneous-trims-exceed-a-guests-timeout.md) | `CloneTrimTest.TrimWritesFewerBlocksThanItCovers` |
| [In a wide set such as 28+4, a row's verification can delay requests by seconds](scrub-of-a-wide-set-stalls-tenants.md) | `WideRowTest.WrongParityOfAnUnconvertedRowNeedsAShortSearch` |
| [A rebuild can miss its floor and its share in an overload](high-floor-is-missed-in-an-overload.md) | `OverloadTest.FloorNearTheDisksRateHolds` |
| [Writes to intact blocks fail while hundreds of written rows have damage beyond p](held-rows-fail-writes-to-intact-blocks.md) | `DegradedSetTest.WritesToIntactBlocksOfManyDamagedRowsSucceed` |
| [Writes can fail beside sectors whose reads end their disk's session](omission-read-ignores-eio.md) | `SlowMemberDamageTest.OfflineMemberFailsNoWriteBesideBlocksWhoseReadsEndTheSession` |
| [Held rows turn the delay of a slow disk into write errors](held-row-fails-writes-beside-a-slow-disk.md) | `HeldRowTest.SlowDiskOnlyDelaysWritesToOtherRows` |
| [The first start after an upgrade from 1.0.0 waits](upgrade-waits-for-replaced-listed-disks.md) | `SetBindingTest.FirstStartServesAlthoughOneOfTwoListedDisksWasReplaced` |
| [An upgrade needs `recover --accept-data-loss`](upgrade-during-a-catch-up-needs-consent.md) | `UnlistedDiskJournalTest.TakeoverNeedsNoConsent` |
