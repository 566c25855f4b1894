# What remains to be verified for version 4.0.0

## Weakened tests

Five independent reviewers (models) read the changes to existing tests from d8a6cdf to 9a779e4, and found four weakened tests. Four mutations were undetected.
[All eight are repaired](tests-that-could-not-fail.md). Only those four mutations have run since, and not all of `scripts/mutate`.

## Not run

- 50,000 seeds without a failure. The [latest sweep](bugs/failing-seeds-beyond-p-losses.md) at d66fa2e passed 8,422 of 8,424, and the other two lost nothing.
- Campaigns with `--media-error-overlap` on an idle machine. [33 on a busy one](bugs/late-replies-during-long-media-errors.md) lost nothing, and 24 of them passed whole.
- A whole rebuild of 7.68 TB. [One of 1.92 TB](real-size-rebuild.md#a-whole-rebuild-of-192-tb) lost nothing.
- The kernel's NBD client, the move with libvirt, drives with serial numbers, and NVMe Write Zeroes. libvirt 9.0 passed 188 other operations.
- An independent test of the writers' fixes after 5ad7614, and of 4245280, 7a3f060, 487a5bc and 863e549.

Most open seeds, the crash after a copy's switch, the late replies of the campaigns, the two refusals after an upgrade and several remaining cases of the writer rule have no expected-failure test.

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
