# The check for a running controller raced with a joining member

**Found by** a rare failure of `test_force_overwrites_older_copies_of_running_members`.

**Symptom.** Just after a set had started, `format --force` refused an older copy of a member as in use.

**Cause.** The check compared one read of the disk with one read of each peer. A member's first confirmation reaches the peers only with the next checkpoint. That cause is inferred from the code, and the directed test shows the same refusal.

**Fix.** A peer that still lists the disk is read again after two changes of its superblock. The disk itself is read again at the end.

**Failed attempt.** Without that last read, a real member that joined during the check passed as an older copy.

**Cost.** Such a refusal takes up to one more `lease_duration`, and usually a fifth of it.

**Tests.** `SetBindingTest.ForceOverwritesACopyOfAMemberThatHasNotConfirmedTheStartYet` fails without the fix, and `SetBindingTest.MemberThatJoinsDuringTheCheckIsInUse` without its last read.
