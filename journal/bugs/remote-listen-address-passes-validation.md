# A listen address that the start refuses passed the validation

**Found by** an independent tester (a model).

**Symptom.** With a `listen` address other than loopback and no credentials, `ecvold --print-config` succeeded. The start then exited with 1, and not with the 2 of a configuration error.

**Cause.** The rule was checked only when the listener was opened.

**Fix.** `resolve_listen_address` holds the rule, and the validation calls it too. A failed name lookup still exits with 1, because it may be transient.

**Cost.** A host name in `listen` is looked up twice.

**Test.** `test_bad_configuration_is_refused` in `tests/e2e/test_daemon.py`.
