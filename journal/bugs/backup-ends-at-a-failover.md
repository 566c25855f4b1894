# A failover ended a backup

**Found by** an independent test by a model.

**Symptom.** The data followed the new controller through the agents, but the command then failed, although the manual said that it continues.

**Cause.** Admin requests stayed with the first controller.

**Fix.** After a lost connection the command looks for a serving controller with the same set UUID, and chooses its next step again from the stored state. It knows the
fleet's controllers, those of two new options, and the sockets beside a local one. Passing admin requests through the agent was rejected, because a host's credentials
would then delete snapshots.

**Cost.** A run whose set stays down fails 40 s later than before.

**Tests.** `test_backup_continues_through_a_failover` and `test_standby_option_names_the_targets_active_controller` in `tests/e2e/test_backup_jobs.py`.
