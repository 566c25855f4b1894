# `--force` overwrote a disk through a second path while the first held writes

**Found by** a reviewer (a model) as a lead, and shown by an independent tester (a model) on loop devices.

**Symptom.** `disk replace --force` named a member's second path, on drives without serial numbers. When the first path resumed, its old writes replaced rebuilt blocks.
After three such members in turn, 28 of 256 blocks were bad.

**Cause.** The claim erased the superblock that names the previous path, so the member's session had none to check. `format --force` did the same, and a spare stored no path.

**Fix (L4).** `check_path_before_overwrite` precedes every claim, format and reservation of a spare, and a spare stores its device node.
A copy of a running member names its original's path, which is held. It is recognized because only the original's write count has advanced.

A second controller on the second paths needed no fix, because its takeover makes the same check. It now has a test.

**Cost.** Those commands fail until the first path is released.

**Tests.** `test_force_*` and `test_controller_on_second_paths_*` in `tests/e2e/test_second_path.py`.
