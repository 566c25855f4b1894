# After a switch to one writer, the running guest's next process is refused

**Closed in 5.0.0 by [attachments](../attachments.md).** Killed guests leave no entries, and the switch is refused unless at most one is active (`test_switch_to_one_writer_needs_one_active_attachment_and_leaves_one_writer`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the writer rule, with QEMU 7.2.

**Symptom.** A guest ran and wrote on a shared volume on which another guest had been killed. After `volume set --single-writer`, and before its next write, it got `EPERM` in three sequences:

- Behind HAProxy, it migrated. The refusal of the destination named the killed guest.
- Behind HAProxy, it exited properly and started again, with the same refusal.
- With two killed guests and no proxy, a migration's destination started and the controller restarted. The source was fenced as the first of four guests.

A fourth sequence, a direct migration and a restart on a protected volume, was a regression of [the rule for guests of 3.0.0](idle-writer-loses-its-volume.md), and is fixed.

**Cause.** [The earlier fix](switch-to-one-writer-fences-the-running-guest.md) is incomplete. `prioritize_shared_writers` only reorders the existing entries, and stores neither a writer nor `guest_label`.
`add_candidate` appends each later process of the guest behind the killed ones, and the record names only the last three.

**Open, with no attempt.** It was found just before the release, when no independent test of another change to the writer rule was possible. The earlier fix's file says why it does not store `guest_label`.

**Workaround.** Let the guest write once after the switch, which prevented all four refusals.

**Test.** `test_guest_that_wrote_to_a_shared_volume_keeps_it_through_its_next_start` in `tests/e2e/test_writer_known_issues.py` is the expected failure.
