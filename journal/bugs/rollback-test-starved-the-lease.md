# A test of an unfinished rollback failed in some runs

**Found by** the continuous integration, under TSan: `volume show` exited with 1 in `test_refusal_during_a_rollback_reveals_nothing`. The summary had only the first line of the error, without its cause.

**Cause.** The test kept the rollback unfinished by throttling every disk to 200 KB/s, right after 12 MiB of writes and copies. If their destage had not ended, the checkpoints queued behind it, and no lease was renewed within `io_timeout`.
24 unchanged runs passed. With a delay of up to 3 s before the first `volume show`, 7 of 24 failed: one with "timeout while waiting for a lease from 3 members", and six because no poll saw the rollback.
The product's error is correct for such disks, so the test was wrong.

**Fix.** The rollback now stops at an unreadable copy, which depends on no timing. The test compares the refusals before and after a restart, where it did so only after one. It passed 16 of 16 runs under TSan, and fails with 5.0.0, which names the snapshot.
`run_program` now puts a program's error message into the first line of its assertion.
