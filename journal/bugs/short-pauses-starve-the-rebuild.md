# Short pauses of an overload starve the rebuild

**Found by** a code review (a model) of the pacer, and shown in the simulator.

**How it showed.** Under a saturating write load that paused every 9 s, the rebuild still ran at 0.21 MB/s after 44 s. Its share is over 1 MB/s.

**Cause.** The suspension of the share was timed from the start of the current backlog, so each pause began a new one.

**Fix (R5).** The pacer counts by how much the share has been suspended for longer than it has been in force. At 8 × `io_timeout` the share is in force until that count is zero.
A first backlog still suspends it for the whole time.

**Cost.** A load that has a backlog for more than half of the time is now throttled in turns, like one whose backlog never ends.

**Test.** `PacerTest.RebuildGetsItsShareAlthoughTheBacklogClearsBriefly`. It failed before the fix.
