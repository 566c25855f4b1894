# A resumed send overwrites a guest's data

**Found by** an independent test by a model. A code review (a model) added the direct clients.

**How it showed.** A backup was interrupted, the operator rolled its target back, and a guest wrote there. The next backup overwrote those writes and exited with 0.
`send --force` also wrote into a shared volume that a direct client had open.

**Cause.** Any stored progress counted as `--force`, and only the sender knew of it. The sender looked only for attachments.

**Fix (S2).** The target's controller gives a send a [claim](../send-claims.md). It refuses the claim while a client may write, and refuses clients from the first write of the copy on. A rollback ends the claim.
The progress that 5.0.0 has stored gives no right to overwrite: each changed block must equal the base or the interrupted snapshot.

**Cost.** A reader's attachment now stops a send too. A sender of 5.0.0 cannot write to an upgraded set.

**Tests.** `test_resumed_send_keeps_the_writes_of_a_guest`, `test_write_ends_a_send_that_has_changed_nothing`, `test_later_send_takes_the_claim_of_a_running_one`,
`test_forced_send_refuses_a_shared_volume_with_a_direct_client`, `test_backups_and_interrupted_sends_of_release_5_continue` and `SendPlanTest.*`.
