# A member's states, giving a disk up, and silence

## Problem

`Membership` had 56 methods. A slot's state was a set of flags and sentinels (a disconnect time in the future meant
"switching") that four functions reset in different ways. The rule for giving up a failing disk counted "failed sessions" and
needed the walker, the channels and the checkpointer to report whether a window had started and how a session had ended. It still
missed a disk that loses its connection before its first window. Under CPU overload, working disks were disconnected.

## One state or two

One enumeration would need the product of eight connection states and four sync states, most of whose combinations occur: a
disk can be connected, unreachable, failed or offline at each step of recording its absence. `Member` therefore has two, each with a
transition table. An epoch voids attempts to connect, and what an attempt remembers (backoff, search results) lives in the attempt.

## Giving a disk up

| Option | Result |
|---|---|
| Wall time since the last progress | Not built. A connected disk behind a low cap makes no progress either, and would be replaced at its first short disconnection. |
| Time without a session since the last progress (chosen) | Needs no report from the walker. A dead disk and a full one follow one rule. |
| The same, without the controller's reconnect delay | Not built. A full disk is absent only during that delay. |

Catch-up counts as progress only below its lowest dirty row count, because a full disk accepts its allocated rows in every session.

The chosen rule differs from the old one in one case, which three tests covered: a disk that flaps for several spare timeouts and
gets no window in that time, because the cap makes a window take 0.4 spare timeouts (25 s with the defaults). It now gets a spare. The
tests use windows of a tenth of the spare timeout instead, and a new one requires the spare for a disk that never makes progress.

A test that required a spare for a full disk that *tears* its refused writes was wrong under both rules: repeated writes succeed in
the end, and the copy can finish. It failed as soon as one more read shifted the random numbers. It now accepts both outcomes, and
`FullDiskTest` requires the spare for a disk that stores nothing.

A copy whose source is given up used to wait for the source if a row needed it. Cancelling the copy for a spare would lose its
progress, so the target becomes the member with its cursor and dirty rows.

## Silence

Each connection judged the disk alone, by wall time, and excused only a wait that overran by more than 250 ms. To find the cause, one
thread of `ecvold` was stopped with `ptrace` and given 0.1 ms after each gap, during a double replacement on 10+2 `ecvol-disk`
processes with 32 MiB writes for 18 s, on 8 CPUs of a busy machine. One run each:

| Starved thread, gap | Needless disconnects before | After |
|---|---|---|
| Rebuild threads at nice 19 beside three busy loops (no `ptrace`) | 0 | 0 |
| One rebuild thread, 100 ms | 0 | 0 |
| One destage thread, 400 ms | 32 | 0 |

The first guess, the rebuild threads, was wrong. A gap of 400 ms is too short to count as a pause, but a handshake or a large
request needs several turns, so it outlasts the absence timeout on every disk at once. With so little CPU, 5 writes timed out before
and 6 after; only the disconnects are gone.

The evidence is now shared by all connections of a session, a thread counts only intervals in which its timer ran on schedule, and
bytes of a payload count as progress. The limit of four absence timeouts for one request remains, but only if the disk has answered a
later one, so a queue that is served in order is never taken for a failure. A single silent connection to a disk that answers on the
others now takes four timeouts to detect instead of one; hedged reads, resent fragments and the eviction of a lagging member cover that time.

## When an absence begins

Three of 100,000 seeds cancelled a copy although faults had disturbed its target for slightly less than `spare_timeout`.

| Seeds | Cause | Change |
|---|---|---|
| 34643, 70283 | The absence counted from the start of the first attempt to connect, a few milliseconds before the fault. | It begins when that attempt fails. Counting that time in the monitor too was rejected, because it would have loosened the check. |
| 45882 | The search for a moved disk had found it, and still waited an absence timeout for a hung disk at another address. | It then waits a quarter of the lease, as a takeover does. A duplicate that answers later than that is not reported. |
