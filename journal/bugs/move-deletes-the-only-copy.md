# The documented move deleted the only complete copy of a disk

**Found by** an independent tester (a model) of the recovery procedures.

**Symptom.** If the guest stopped during the mirror job, or the other set had an outage, the commands of `docs/vm-hosts.md` went on: they pointed the
definition at the incomplete copy, deleted the original, and exited with 0.

**Cause.** No step depended on the one before it. `jq -e` also exits with 0 on empty input, so `wait_for_job` took a missing QEMU for a finished job.

**Fix.** Every recipe of both guides is one `&&` chain under `pipefail`. `wait_for_job` names its job and compares the status as text.

Chaining alone leaves a gap. If the definition changes after `job-complete`, a guest that stops in between restarts on the old volume and loses what it wrote
after the switch. So the mirror is `write-blocking`, which gives both volumes every acknowledged write once it is ready, and the definition changes before
the switch. `cancel_move` changes it back only if QEMU reports that the job has failed.

**What remains.** If the other set fails and the guest stops within the same one or two seconds, nobody can ask QEMU how the job ended. Both volumes are
kept, and the guide says which to use.

**Cost.** The guest's writes wait for both sets during the move. It was not measured.

**Test.** `test_definition_names_the_data_after_a_failed_move` in `tests/e2e/test_recipe_failures.py` fails each step in turn, or kills the guest before it.
With the earlier page, one variant read zeros from the defined volume, and the other waited for ever.

**A further fault.** An independent tester (a model) of this fix found that the move of a grown disk failed at its last step, because the grow's connection stayed open.
`close_old_volume` closes it (`test_move_succeeds_after_a_grow`).
