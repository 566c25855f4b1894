# Ending the warning about a corrupting member

## Problem

A member's checksum error count is stored in the checkpoint, and health reports `MEMBER_CORRUPTING` from 10 errors on. In a trial of the
installed package, 100 MB of garbage was written to one member of a 4+2 set, and a scrub repaired 6,797 blocks. The disk was sound, but
`ecvol health` then exited with 1 for good. Only a replacement ended that. The warning also hid a member with 50 ms of latency, because
the summary named only the first warning.

## Options

| Option | Result |
|---|---|
| Count only the errors of a recent interval | Not built. A drive that corrupts a few blocks between two monthly scrubs would look healthy most of the time, and the checkpoint would need a time. |
| Reset the count after a scrub without findings | Not built. The same drive would lose its record with every quiet month, and nobody would have decided that. |
| A command, `ecvol disk clear-errors` | Chosen. The operator knows whether the cause was removed, and the event `errors_cleared` keeps the last values. |

A takeover distrusts a member by its count together with its unrepaired blocks, when the checksums have to be recomputed. So the command is
refused while the member has such blocks, and cannot weaken that check.

The summary now names every warning. The code and the advice still follow the most serious one.
