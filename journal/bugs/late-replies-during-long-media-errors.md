# Replies are late while more than p members have media errors (open)

**Found by** `ecvol-bench campaign --faults 30 --media-error-overlap 12s`, in 6 of its first 12 runs.

**Symptom.** One to three requests of a run were answered after 5.6 to 6.8 s, with an error or after the media errors had ended. No answer was wrong.

**Cause.** Not isolated. The longest time, 6.75 s, is twice the time after which a blocked request fails, and three times `bad_block_retry_timeout`.
So a request probably waits behind others before its own timeout starts.

**Test.** None shows it reliably. The campaigns of CI do not use that option.
