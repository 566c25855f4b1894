# Two jobs ended each other's sends

**Found by** an independent test by a model, before a release.

**Symptom.** A daily and a weekly job reached one volume together, and one of them failed.

**Cause.** A new send takes the claim of the earlier one, whose error was final.

**Fix.** A job waits while another sender is connected and stores progress, and repeats a refused send once.

**Cost.** 1 s before a send continues after an interruption.

**Tests.** `test_job_repeats_a_send_whose_claim_another_label_has_taken` in `tests/e2e/test_backup_jobs.py`.
