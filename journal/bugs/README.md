# Bugs

This directory has one file for each bug that was found: who found it, how it showed, its cause, the fix or the attempts, and its tests.

The table lists the bugs that are open, in the order of the [known issues](../../docs/known-issues.md). Each has a strict expected failure, which fails once the bug is fixed.
`Suite.Name` is in `tests/simulator` and uses `expect_known_bug`. `test_*` is in `tests/e2e` and has an `xfail` mark. A test shows one sequence, and not every condition of its entry.

| Known issue and its file | Expected failures |
|---|---|
| [The resumed source of a migration writes beside its destination](resumed-source-of-a-migration.md) | `AttachmentTraceTest.ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead` |
| [Behind a TCP proxy, a dead client's write can take effect late](late-write-behind-another-proxy.md) | `test_write_that_a_relay_holds_never_overwrites_a_newer_one[True]`, `test_read_of_another_client_fixes_the_outcome_of_a_held_write` |
| [`move_disk` loses the writes of a client that opens the old volume](move-splits-a-shared-volume.md) | `test_old_volume_takes_no_write_after_the_switch`, with libvirt |
| [Unreadable rows of the checksum table can fail all writes](blocked-merge-keeps-a-replacement-rebuilding.md) | `BlockedMergeTest.RebuildEndsWithAFullJournal` |
| [A restart during a failed switch of disks leaves the set without a quorum](former-disk-fails-after-its-trial-checkpoint.md) | `FormerDiskFailureTest.SetStartsAfterACrashBeforeTheSwitchIsReverted` |
| [A former disk does not return by itself](former-disk-is-no-part-of-a-quorum.md) | `ReplacedDiskTest.AdoptionAcceptsTheFormerDiskAsOneOfKDisks` |
| [A copy to a much slower disk is cancelled](slow-copy-target-does-not-switch.md) | `SwitchHoldTest.SlowTargetBecomesTheMemberUnderLoad` |
| [A reply can take over 5 s](flapping-outage-is-forgotten.md) | `PastBlockageTest.WriteThatAFlappingOutageHasDelayedEndsInTime` |
| [A standby interrupts the controller several times](slow-disks-starve-the-lease.md) | `SlowWriteStandbyTest.NeverPreemptsTheController` |
| [Slow senders can delay another volume's requests of over 2 MiB](one-tenant-stalls-another.md) | `test_almost_complete_payloads_do_not_hold_up_another_volume` |
| [A guest with a qcow2 image gets I/O errors until it is started again](outage-at-a-migration-closes-a-qcow2-image.md) | `test_qcow2_image_is_usable_after_a_failed_migration[True]` |
| [The first start after an upgrade from 1.0.0 waits](upgrade-waits-for-replaced-listed-disks.md) | `SetBindingTest.FirstStartServesAlthoughOneOfTwoListedDisksWasReplaced` |
| [An upgrade needs `recover --accept-data-loss`](upgrade-during-a-catch-up-needs-consent.md) | `UnlistedDiskJournalTest.TakeoverNeedsNoConsent` |
