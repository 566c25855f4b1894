# A controller that is cut off from its disks fails requests during a slow takeover

**Found by** the test of the loss of two servers, under ASan on busy CPUs.

**Symptom.** The active controller lost every disk, and its clients still reached it. It answered 561 requests with `EIO`, 1.6 s before a standby became active. The agent passed the errors on.

**Cause.** The controller cannot tell its own isolation from an outage of the set, in which a blocked request fails after 3.4 s (P4). The agent leaves it only once another
controller completes a handshake. A takeover that takes longer loses that race, as one at the real size may.

**Fix.** The agent may be the only process that reaches both controllers, so it decides. At `EIO` it asks every controller whether it serves or is able to, and holds the error while the failing one
does not serve and another is able to. The request then moves to the successor, or is repeated if the controller gets its disks back. A direct client still gets the error, as P4 requires.

**Rejected.** Closing the agent's connections in an outage would break P4 in a real one. The controller cannot ask its standbys, because what cuts it off from the disks usually cuts it off from them.

**Cost.** An `EIO` takes one more connection to each controller, and the first one of an outage takes 1 s longer if a standby's host is silent. At first every batch did,
so an independent tester (a model) saw errors after up to 11.4 s. That verdict is now kept for 2 s, and renewed in the background.

**Tests.** `test_slow_takeover_from_a_cut_off_controller_fails_no_request` failed before the fix, and the two tests after it cover the other outcomes.
