# The monthly scrub skipped the sets that had a warning or a bad block

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The unit's condition looked for `healthy` in the output of `ecvol health`. Since 3.0.0 that prints `at risk` or `damaged` for such a set.

**Fix.** The condition accepts all three words, which are the states with every member in sync. It costs nothing.

**Test.** `tests/e2e/test_scrub_unit.py` runs the unit's own condition, and fails with the earlier unit.

**Recurrence.** Once a set with [pending repairs](healthy-before-the-repair.md) counted as `rebuilding`, the unit skipped it again. The test showed that by chance, under TSan. The condition now accepts a set
that only repairs blocks, and the test caps the repair so that it always meets that state.
