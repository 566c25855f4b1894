# `--print-config` accepted a key file with which the start failed

**Found by** an independent tester (a model) of the recovery procedures.

**Cause.** The TLS files were first read when the NBD server started. That error had exit status 1, so systemd restarted the controller without end.

**Fix.** `ecvold` loads them with the configuration, and exits with 2. `--print-config` must therefore be able to read them.

**Test.** `tests/e2e/test_key_file_errors.py`. All four cases fail on 3.0.0. `test_bad_configuration_is_refused` expected the status 1, and now expects 2.
