# A live writer counted as dead

**Found by** an independent tester (a model) of the clients.

**Symptom.** QEMU was stopped with unread replies. After 12 s, a program with another label took its protected volume and overwrote it.

**Cause.** With a closed window, Linux sends window probes in place of keepalives, at doubling intervals. The host answered each, but the time since its last packet passed 5 s.
A controller also remembered that a writer had closed its socket, although that writer had since returned to the other controller.

**Fix.** A peer with a closed window is silent only after two unanswered probes. A controller that is deposed forgets the closes that it has seen.

**Cost.** If such a host does die, another label waits for up to two probe intervals of 2 minutes, or needs `volume evict`.

**Tests.** `test_writer_that_takes_no_replies_keeps_its_volume` and `test_close_of_a_writer_is_forgotten_when_another_controller_serves` in `tests/e2e/test_writer_fences.py`.
