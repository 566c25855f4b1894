# An empty `--to` selected the source's set

**Found by** an independent test by a model.

**Symptom.** `snapshot backup --to "" --prefix x-`, as from an unset variable, kept the backups in the same set.

**Cause.** The empty text also stood for an absent option.

**Fix.** An earlier change had refused it for `backup` alone, and `send` still took it.
An empty `--to`, `--to-set` or standby is a usage error.

**Cost.** None measured.

**Tests.** `test_empty_target_is_a_usage_error` in `tests/e2e/test_backup_jobs.py`.
