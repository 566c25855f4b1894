# A snapshot's connection ended with its process, and caused takeovers

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** An inherited connection to a snapshot was closed when its opener exited. A standby deposed a healthy controller whose only client read a snapshot under a rate limit.

**Cause.** The worker counted only connections with an attachment, and the server enabled keepalives only for exports with a request order. Snapshots have neither.

**Fix.** The worker counts every export, and every export of `ecvold` gets keepalives.

**Test.** `test_snapshot_connection_outlives_its_process` and `test_idle_reader_of_a_snapshot_gets_keepalives`.
