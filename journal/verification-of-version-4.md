# What remains to be verified for version 4.0.0

## Weakened tests

Five independent reviewers (models) read the changes to existing tests from d8a6cdf to 9a779e4, and found four weakened tests. Four mutations were undetected.
[All eight are repaired](tests-that-could-not-fail.md). Only nine mutations have run since, and not all of `scripts/mutate`.
A sixth reviewer (a model) read the changes up to 1d1234d. `test_documented_request_counts` is slightly weaker: it opens its qcow2 image by URI, not with the guide's arguments.
A seventh reviewer (a model) read the changes from 894355b to 45c8664. Two tests require less, because the behaviour has changed. A refused connection's exit may leave a provisional fence (fa9966c).
`test_writer_model.py` accepts a refusal after a proxy has closed a process that had not written, also beside a writer (c03f1a6).

## Not run

- 50,000 seeds without a failure. In the [latest sweeps](bugs/failing-seeds-beyond-p-losses.md), 16 of 50,001 failed at 79bfeab, and 2 of 13,991 at 4dbee0c. One hung, and the others lost nothing.
- Campaigns with `--media-error-overlap` on an idle machine. [33 on a busy one](bugs/late-replies-during-long-media-errors.md) lost nothing, and 24 of them passed whole.
- A whole rebuild of 7.68 TB under the main load. [One under a light load](real-size-rebuild.md#a-whole-rebuild-of-768-tb) lost nothing.
- The kernel's NBD client, the move with libvirt, drives with serial numbers, and NVMe Write Zeroes. libvirt 9.0 passed 188 other operations.
- Stored sets of version 4 with a prepared trim, an intent with bit 5 alone, a `device_path`, or the moved state log of a small set.
- A directed independent test of the decoding from a torn parity.
- The three-node qcow2 arguments under libvirt or in a live migration, and previous disks on local drives.

No test fails without the order in which a full state log drops its optional marks.

At fe2c86c, 98 of the 108 scripts that the independent testers wrote for 3.0.0 passed. Five others stop in their set-up, because they lack format version 4 or expect what the product now refuses.
An independent tester's adapted copies of them pass, one of them only apart from a hang that was fixed afterwards. One timed out on a busy machine and then passed twice, and one needs libvirt. The scripts for late writes, the unproved record
and old blocks after `recover` still fail, for the reasons in their files in `bugs`.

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
