# A killed process held a limited volume for 50 s

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** The worker kept forwarding the queued writes of a dead client at the volume's rate, and detached only after them.

**Cause.** It looked for closed clients only in a stall, and a limited volume keeps answering.

**Fix.** It looks at each wake-up, which is at least every 0.5 s.

**Test.** `test_ended_process_does_not_hold_its_volume_for_its_throttled_writes`.
