# A new controller forgot which device node a link had led to

**Found by** an independent tester (a model) of the operator's tools, with drives that hold writes.

**Symptom.** The links of three drives without serial numbers moved to second paths while the first paths held writes. The running controller refused the new paths, but after a restart it used them.
The held writes then overwrote newer data, and 36 of 256 blocks were bad.

**Cause.** The resolved node was only in memory, and the recorded address was the link.

**Fix (L4).** Each promise stores the node in the disk's own superblock, before any other write goes through it. `check_previous_path` checks that node too.

**Rejected.** Treating every held device of the same size as a possible path. One hung drive would then keep all others without a serial number out.

**Cost.** A field in format version 4. A set of an earlier version has no node recorded until its first start. If a reboot has given the node's name to a drive that hangs, and either lacks a serial number, the member stays out meanwhile.

**Test.** `test_new_controller_follows_no_link_to_a_second_path_while_the_first_may_hold_writes` in `tests/e2e/test_second_path.py`.
