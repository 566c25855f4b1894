# Two simultaneous moves leave the guest paused

**Found by** a model's review of `move_disk`, and reproduced with libvirt 9.0.

**Symptom.** `move_disk` ran for two disks of one guest at once. Both succeeded, and the guest stayed paused.

**Cause.** `switch_disk` saves the guest's state, suspends it, and restores the state. The second move saved the first one's pause, and suspended the guest after that had resumed it.
In another order, the first move resumes the guest while the second one's volume is read-only.

**Fix.** The switch holds a `flock` on the agent's directory. The copies still run in parallel.

**Test.** `test_guest_runs_after_two_simultaneous_moves`, which forces the first order.
