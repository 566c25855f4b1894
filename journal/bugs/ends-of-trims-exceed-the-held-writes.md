# The ends of trims exceed the limit of held writes

**Found by** a code review (a model), and shown in the simulator.

**How it showed.** Trims of whole extents whose ends lay in damaged rows left 12 undestageable blocks in a lane whose limit is 7 (J15). Nothing was lost, but such blocks can stop all writes once they exceed a compaction record.

**Cause.** The zeros at the ends follow the trim's commit and cannot be refused, so they skipped `check_destage`.

**Fix.** The trim checks the partial stripes at its ends before it commits.

**Test.** `HeldWriteTest.EndsOfTrimsAddNoBlocksBeyondOneRecord`. It failed before the fix.

**An open lead on that limit.** In one of 832 random runs, an overwrite of a bad block was refused although the lane held fewer blocks than the limit. Probably `Lane::admitted_addresses_`
still counted earlier overwrites that had been destaged: an entry lasts for `io_timeout`, and a refused write waits only three quarters of that.
