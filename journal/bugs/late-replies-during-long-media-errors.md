# Replies are late while more than p members have media errors or hung sectors (open)

**Found by** `ecvol-bench campaign --faults 30 --media-error-overlap 12s`, in 7 of its first 12 runs.

**Symptom.** One to three requests of a run were answered after 5.6 to 6.8 s, with an error or after the media errors had ended. No answer was wrong.

**Cause.** Not isolated. The longest time, 6.75 s, is twice the time after which a blocked request fails, and three times `bad_block_retry_timeout`.
So a request probably waits behind others before its own timeout starts.

**Tests.** Two expected failures, with reads and writes of 64 KiB. The simulator's timeouts are a tenth of the defaults, so its bound is 0.5 s.

- `UnreadableRowLoadTest.RepliesMeetTheBoundWhileSectorsHang`: sectors hang on three members of a 4+2 set.
- `UnreadableRowLoadTest.RepliesMeetTheBoundDuringSlowMediaErrors`: five members of a 10+2 set report each media error after 100 ms.

Reads alone, faults on one member, and media errors without a delay met the bound in the simulator. Whether the tests and the campaign share a cause is not established.
The campaigns of CI do not use `--media-error-overlap 12s`.
