# The encoding of row sets in the state log

**Problem.** The state log's snapshot stored each CRoaring bitmap with the library's own writer and "safe" reader. The state log
fuzzer needed seconds to find a bitmap that the reader accepts and that is not a set: version 0.2.66 checks lengths only.

**The larger fault.** Writing a validator raised the question of whether the writer could produce what the validator refuses.
It can. The format tells a bitset container from an array by its cardinality, and three range operations leave a bitset with at
most 4096 values. It is written as a bitset and read as an array. Measured on one container:

| Operation | Rows | Rows whose membership differs after the round trip |
|---|---|---|
| A range removal leaves exactly 4096 scattered rows | 4096 | 4097 |
| A range is added to a run container of about 3000 runs | 3006 | 3005 |
| A range is removed from such a container | 2997 | 2996 |

Nearly every dirty row was lost, so after a takeover a member's stale blocks would have counted as valid. The first guess, that
only damaged input mattered here, was wrong: the checksum was correct. The fault needs over 2000 scattered dirty rows among
65,536, a range operation on them, a snapshot and a takeover. Neither the simulator nor the fault campaign had found it.

**Options.** Neither was timed.

| Option | For | Against |
|---|---|---|
| An encoding of our own, as gaps and lengths | No dependence on the library's containers | This version iterates by value only, so a zeroed range of 10^9 rows would take 10^9 steps under the slot's mutex |
| Keep the portable format, convert small bitsets before writing, and validate both ways | A documented standard; time in proportion to the encoded size | Touches the library's container structs |

The second was chosen. The check before writing aborts, because a wrong snapshot is worse than a restart.
