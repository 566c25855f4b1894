# What remains to be verified for version 4.0.0

## Weakened tests

Five independent reviewers (models) read the changes to existing tests from d8a6cdf to 9a779e4, and found four weakened tests. Four mutations were undetected.
[All eight are repaired](tests-that-could-not-fail.md). Only nine mutations have run since, and not all of `scripts/mutate`.
A sixth reviewer (a model) read the changes up to 1d1234d. `test_documented_request_counts` is slightly weaker: it opens its qcow2 image by URI, not with the guide's arguments.
A seventh reviewer (a model) read the changes from 894355b to 45c8664. Two tests require less, because the behaviour has changed. A refused connection's exit may leave a provisional fence (fa9966c).
`test_writer_model.py` accepts a refusal after a proxy has closed a process that had not written, also beside a writer (c03f1a6).

## The last checks

- **Seeds.** [The sweeps](bugs/failing-seeds-beyond-p-losses.md) at 45c8664 and f50a3d3 had no failure in 29,383 seeds. At 5a280d4, [5 of 26,544 failed](bugs/five-random-runs.md). No build has run 50,000 without a failure.
- **Campaigns.** Ten with `--faults 30 --media-error-overlap 12s` (seeds 801 to 810) passed at 45c8664, on a busy machine.
- **The testers' scripts for 3.0.0.** At 45c8664, 95 of 108 ended with status 0, five of them only after a missing library was installed, and one of those was inconclusive. Three show known issues:
  late writes, the unproved record, and in about a third of its runs the lost row of the checksum log. The other ten stop in their set-up, nine of them because they expect the format, the arguments or a behaviour of 3.0.0, or a faster machine, and one for a fault of its own.
  An independent tester (a model) adapted copies of those and of the inconclusive one. All eleven pass at f50a3d3, and ten of them show their bug on 3.0.0.
- **Promises.** The same tester checked P1 to P7 at f50a3d3 in 232 runs, 67 of them upgrades under load. 2.2 million recorded requests had no violation. Two of 39 episodes of media errors lost blocks after `recover`,
  which matches the known issues and was not traced. That check left out the isolation of tenants, overload, hung local drives, clocks, TLS and the writer rule.
- **`scripts/test-vm`** passed two of its three tests at 5a280d4, among them the guide under libvirt. `test_kernel_nbd_client_runs_ext4_through_disk_loss` fails in its set-up:
  it asks for two connections to a single-writer volume, which `docs/nbd.md` has ruled out since 3.0.0. The test is not corrected.
- **The demo** passed at 1c49145 from a fresh clone, and as an unprivileged user from the installed package.

Independent testers (models) found regressions in six of the last fixes. 2b51f28 and c606821 were reverted, and 49afd33, 80ae3f8, acad239 and 5fbac6d were repaired.
No independent tester has seen the repairs 823dc16 (the move) and 1c49145 (a revert), and none was aimed at 65c8ac0 (the takeover's choice of disks).

## Lost data without a real attempt at a fix

- [A grow releases an idle guest's volume](bugs/grow-releases-a-guest-that-has-not-written.md), and [writes after a failed switch](bugs/write-after-a-failed-switch-reaches-neither-disk.md).
- [A crash just after a restoration](bugs/replay-made-a-loss-final.md) has a candidate that passes its directed test, and was not tested further.

## Not run

- A whole rebuild of 7.68 TB under the main load. [One under a light load](real-size-rebuild.md#a-whole-rebuild-of-768-tb) lost nothing. `ecvol-bench real-size` last ran under that load at b6e5fa2.
- The kernel's NBD client, drives with real serial numbers, NVMe Write Zeroes, and `scripts/test-nvme`.
- Stored sets of version 4 with a prepared trim, an intent with bit 5 alone, a `device_path`, a guest's suffix `e`, or the moved state log of a small set.

## Leads

- The simulator's seeds 1084 (at 0417cbf) and 45000075 (at 097950f) timed out in a scrub. With shifted timing, `DistrustMakesNoLossFinal` once found 56 corrupt rows, which 350 runs with other seeds, latencies, caps and delays did not repeat.
- `test_many_volumes_trim_at_once_*` failed once at a load average of about 100, and eight runs at that load did not repeat it. Its final `ecvol check` reads 24 GiB, takes most of the test's 45 to 85 s, and has a timeout of 300 s. The trims take under a second.
- In one of about 700 fault episodes of a 4+1 set, a block stayed bad after a refused write, media errors on two members, a stripe write and two crashes. 227 directed rounds and 2,429 simulated runs did not repeat it.
- One QEMU with TLS hung for 60 s across restarts of the controller, and three reruns did not. On a 28+4 set with p members lost, 539 requests failed once around a pause of the controller.
- A restart after a successful `recover` twice asked for consent again, for another record, while p disks were dead and the media errors persisted.
- Under load, a finished copy to a target with 400 ms of latency did not switch within 90 s, and copies at 400 to 700 ms stayed at 0 to 3%. A copy to a disk that misdirects its writes stayed at 0% for 80 s with health `OK`.
- A new volume got 16 errors while media errors were aimed at another volume's rows. It had probably reused a trimmed extent.
- After `disk replace --accept-data-loss` and a restart, a replacement without a fault got 4 checksum errors, in rows of the checksum table that had just been given up.
- A guest with three cancelled migrations before its first write may be fenced by the next change of controller.
- A double rebuild beside 40 slow sectors once took 23 s, and 14 s before 002eecc, on a busy machine. A replacement once stayed at 4 KiB to catch up during an outage.
- A failover drops a pending `copy_finished` event. `rebuild wait` may allow the old disk's removal before the journals' tails have passed it.
- Discarded rows of the checksum table are known only in memory, so their placeholders may count as checksum errors after a restart.
- `bad-block discard` twice timed out just as a copy finished. A discard leaves a former disk's `unreadable` marks, so a second one may believe its stale block.
- `disk online INDEX` tries only the first offline former disk, and `disk replace` during a copy forgets the target's rows. A renamed spare was not followed to an offline member's address.
- A guest that was moved to another set has sent no start notification there. A failed open of a LUKS or qcow2 image may release an idle writer of the same name.
- Killed backups leak clusters in the copy: 76 MiB after 60 kills.
- Pauses less than `absence_timeout` apart may delay the errors of a deep queue beyond 5 s.
- Of three rebuilds onto identical disks, two once seemed to wait 55 s for the third. In an outage, a rebuild once read 3.2 GiB from each survivor without progress.
- A spare that is renamed during the upgrade from 2.0.0 or 3.0.0 was not followed in 5 of 15 runs. Health reports `SPARE_UNUSABLE`.
- By the code, a copy of a set that was not adopted is not recognized as diverged after 64 terms.
- About one in six random episodes of repeated media errors with given-up checksums left blocks bad. Those that were examined resemble the known issues; the others were not traced.
- If a member is erased while p others catch up, the status says that service resumes by itself. `scrub wait` on a deposed controller waits until its timeout.
- A migration during the move's mirror job once aborted the source QEMU.
- With the qcow2 arguments of 3.0.0, a start may be refused while a dead writer's connection is half open. Guests that a switch to one writer has fenced may stay fenced on a volume that is shared again.
- With lost writes on one disk and p dead ones, the checksums once stayed `loading` after the faults had ended.

## The leads in 5.0.0

The outcomes rest on reading the code, unless a test or an experiment is named. "Not repeated" means that no directed attempt was made, and that later sweeps and campaigns have not reported it. It is no disproof.

| Lead | Outcome |
|---|---|
| `scrub wait` on a deposed controller | Fixed: it fails when its controller steps down (`test_scrub_wait_fails_when_*`). A wait that starts on a standby still lasts until its timeout. |
| `disk online INDEX` and offline former disks | Fixed by the mirrors: it brings all disks of the member online. |
| `disk replace` during a copy | Fixed by the mirrors: `end_copy` keeps the target as a former disk if its rows may be needed. |
| A discard and a former disk's marks | Fixed by poison: a discard is an intent of the whole row, which reaches each mirror or makes the row dirty on it (M13). |
| Placeholders as checksum errors after a restart | Such a block distrusts no member (`TablePlaceholderTest.MergeInALaterTermDistrustsNoMember`). It may still be counted. |
| `rebuild wait` and the old disk's fragments | Disproved within p. Only a source that is out of sync is left with fragments. Its member then returns to sync after the tails have passed them, or keeps the source as `former_address` while p others are lost. |
| A copy to a disk that misdirects its writes | Not reproduced in the simulator. The copy ends and no request fails. If the superblocks are misdirected too, the member is absent after the switch, and the source has been released. |
| Cancelled migrations and fences; the start notification; failed opens; the qcow2 arguments of 3.0.0; fences after a switch to one writer | Gone with the writer rule, which [attachments](attachments.md) replace. |
| Killed backups leak clusters | Gone with that recipe, which `ecvol snapshot` and `ecvol backup` replace. |
| Rebuilds onto identical disks that wait for a third | The [order of repairs](repair-order.md) is new, and no repair stops (R8, `RepairOrderTest.*`). |
| Copies to a target with 400 to 700 ms of latency | Applies, and is a [known issue](bugs/slow-copy-target-does-not-switch.md). |
| A failover drops a pending `copy_finished` | Applies: the pending event is only in memory. The runbook relies on `rebuild wait` and `former_address`, which survive a failover. |
| A copy that was not adopted, after 64 terms | Applies: the lineage has 64 terms. The runbook requires `adopt` for a copy. |
| Pauses less than `absence_timeout` apart | Applies, and is part of [the rule](../docs/promises.md#when-a-request-fails): a pause does not age a request. |
| The advice after a member is erased while p others catch up | Applies: health says that service resumes once the faults are corrected, and does not tell an erased disk from an absent one. |
| A new volume's errors in a reused extent | Possible as the stated exception for the last free extents. Not repeated. |
| Consent is asked for twice | Possible by design, because a consent covers only the named records (J16), and the media errors persisted. |
| Renamed spares during an upgrade, or at an offline member's address | Not repeated. `SpareUseTest.SpareIsFollowedToAnotherListedAddress` covers only a plain restart. |
| The scrub timeouts of two seeds; the 56 corrupt rows; the trim test under load; the bad block in a 4+1 set; the hung QEMU with TLS; the 539 errors around a pause; the slow double rebuild; the replacement that stayed at 4 KiB; the rebuild without progress in an outage; the discard's timeout; bad blocks after given-up checksums; the aborted source QEMU; checksums that stayed `loading` | Not repeated. Each was seen on an engine before poison, mirrors, the replicated log and the one rule for failures, and left no seed or script that applies to this one. |
