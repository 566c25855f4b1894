# Blocks stay bad if long media errors cost their checksums during a rebuild (open)

**Found by** `ecvol-bench campaign --faults 30 --seed 303 --media-error-overlap 12s --data 2 --parity 1 --spare-timeout 2s`, with 128 MiB disks and two volumes.

**Symptom.** Member 1 was being rebuilt, and members 0 and 1 had media errors for 17 s in a range that began in the checksum table. Two minutes after their end, 2,186 blocks
were still bad, and a copy had not finished. No answer was wrong.

**Cause, by reading.** The merge gives up a table block that stays unreadable, and the set did recompute its checksums. The rows that the rebuild had skipped then have exactly k
blocks and no entries, which a window [does not believe](windows-believed-unchecked-blocks.md). The stored blocks are kept.

**No fix was attempted.** The merge would have to keep the old table block for such rows without filling the log.

**Workaround.** `bad-block discard` is meant to accept such blocks. That was not tried on this set.

**Test.** `RebuildDuringMediaErrorsTest.BlocksReturnAlthoughTheChecksumTableWasUnreadable`, an expected failure.
