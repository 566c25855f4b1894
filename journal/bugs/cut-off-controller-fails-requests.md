# A controller that is cut off from its disks fails requests during a slow takeover

**Found by** the test of the loss of two servers, under ASan on busy CPUs.

**Symptom.** The active controller lost every disk, and its clients still reached it. It answered 561 requests with `EIO`, 1.6 s before a standby became active. The agent passed the errors on.

**Cause.** The controller cannot tell its own isolation from an outage of the set, in which a blocked request fails after 3.4 s (P4). The agent leaves it only once another
controller completes a handshake. A takeover that takes longer loses that race, as one at the real size may.

**Possible fix.** A controller that reaches at most p members could close the agent's connections instead of answering. The agent would then hold the requests until its own
timeout, also in a real outage of that size. That changes P4, and was not tried.

**Tests.** `test_slow_takeover_from_a_cut_off_controller_fails_no_request` is the expected failure. The cut in `test_loss_of_two_servers_fails_no_request` runs with a long I/O timeout, so that
it does not measure the machine.
