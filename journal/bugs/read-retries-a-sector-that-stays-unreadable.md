# A read can time out beside sectors that stay unreadable after their repair

**Found by** the simulator's random runs: seed 10374 on an unrecorded commit during the work on 6.0.0, and seed 77100361 on b32d13c1.

**Symptom.** A read timed out although its row had exactly k readable blocks, some of them on mirrors.

**Cause.** In the first run, the reader retried a block whose repair had just removed its mark, but whose sector was still unreadable. The second run was not traced.

**Open.** Three directed attempts did not reproduce it, so it has no test.
