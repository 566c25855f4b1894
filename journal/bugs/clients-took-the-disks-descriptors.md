# Clients took the descriptors that a returning disk needed

**Found by** an independent tester (a model) of resource limits.

**Symptom.** With a hard limit of 1,024 open files, 12 disks and the threads of 32 CPUs, idle clients kept a restarted disk from reconnecting.

**Cause.** Clients always got an eighth of the limit, even if the disks needed nearly all of it.

**Fix.** They get what the disks cannot need, and at least 8. `connections_limited` names the limit that the configuration needs.

**Cost.** Such a controller admits 8 clients instead of 128 until its limit is raised.

**Test.** `tests/e2e/test_descriptor_limit.py`.
