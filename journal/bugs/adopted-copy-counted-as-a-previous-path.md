# An adopted copy counted as the previous path of its original

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A set stayed unavailable while its adopted copy ran on other partitions of the same drives, or at the set's former device names.

**Cause.** `check_previous_path` compared only the disk's UUID, which `adopt` keeps.

**Fix (L4).** It also compares the set's UUID.

**Test.** `test_member_joins_while_an_adopted_copy_holds_its_previous_name` in `tests/e2e/test_second_path.py`.
