# What the simulator found

The engine's first version passed 194 of the first 200 seeds and 113 of 116 directed tests. Seeds refer to the build of that
moment, since any change to the engine or the simulator changes every run, so each bug has a directed test.

## Bugs in the engine

| Symptom | Seen | Cause | Fix | Regression test |
|---|---|---|---|---|
| An acknowledged write reads as zeros. | About 3% of seeds | A WRITE_ZEROES above the maximum request size runs in parts. A later write committed between them and was zeroed. | The remaining range stays in the volume's list of writes. | `JournalTest.LongZeroingKeepsItsOrderWithLaterWrites` |
| Rows are lost for good after one disk died. | Seeds 722 and 1440 of 3,000 | One member was out of sync, a second was dead but not recorded, and a third left for a moment. The third got the last of the p records and missed writes, so rows had p + 1 unusable blocks. M3 as first worded held throughout. | A member's valid rows become dirty only after k members that are in sync have confirmed its record. A replacement waits for every connected member's confirmation too. | `MembershipTest.ShortOutageAfterUnnoticedDeathLosesNoRow` |
| One corrupt block makes all ten data blocks of its row bad. | Seed 10471 of 14,000 | The scrub's connection to a healthy member had been reset. With one spare parity it could not locate the block, and gave the row up. | The row is skipped while a valid member that would locate the block is unreachable, and the scrub repeats the window. | `DamageTest.ScrubWaitsForAMemberWhoseConnectionIsLost` |
| Writes time out with one slow disk. | Seed 652 of 3,000 | The disk answered within the absence timeout, so it kept its session and held the journal tails. | A member whose home writes are unsettled for 1.5 absence timeouts, while k others are prompt, is recorded as absent. | `JournalTest.SlowDiskDoesNotHoldTheTailsUntilWritesFail` |
| A restarted controller cannot find a disk. | Seed 19666 of about 24,000 | Two disks swapped addresses. While only one was back, the checkpoint had its address twice and had forgotten the other. | The two records swap addresses. | `MembershipTest.CheckpointKeepsBothAddressesWhileOneSwappedDiskIsAway` |
| A valid request gets "out of range". | 3 of 3,000 seeds | A deposed controller checked the range against the size before a resize, without a lease. | A range error needs the lease. | `MembershipTest.DeposedControllerDoesNotRejectRequestsByAnOldSize` |
| A bad block can never be cleared. | 0.5% of seeds | It was in the catalog, which no tenant overwrites and `resolve` cannot name. | The catalog writes it again from memory. | `ScrubTest.CorruptCatalogBlockIsWrittenAgain` |
| Creating a volume fails while no disk is down. | Seed 1050 | It was refused at once during the millisecond in which reset connections were opened again. | It waits for a quorum for up to the absence timeout. | `MembershipTest.VolumeChangeWaitsForDisksThatReconnect` |
| A standby deposes a working controller. | Seed 18864 of 54,066 | A standby takes over when it would have lost fewer members than the controller. Under frequent checkpoints a current disk looks like an older copy, and it counted that disk as lost. | A disk whose superblock is advancing is not lost. | `CheckpointTest.StandbyLeavesABusyControllerWithPLostMembersAlone` |
| Bringing a disk online deposes a working controller. | Seed 123500 | Two standbys took over at once, and the loser's promise of a higher term reached only the offline disk, which the winner does not read. | A takeover leaves offline disks out if k others suffice. A disk that is unreachable for the winner can still hide such a promise, which costs one takeover and no data. | `ProgressTest.PreemptedStandbyLeavesNoPromiseOnAnOfflineDisk` |
| The status reports a degraded set when a copy finishes. | Directed test | The member has no session between its two disks. | The status counts it as in sync until an attempt to connect fails. | `RebuildTest.CopyOfWorkingDiskNeverLowersRedundancy` |

For the second bug, one option was to record nobody while more members are unreachable than there are records left. That would
fix both seeds, but not a dead disk that hangs and still looks connected. Counting confirmations covers both.

The first fix of the replacement's wait hung in 4 of 4,000 seeds: it waited for the end of a session that had already ended.

## Bugs that the seeded runs missed

These were found outside the simulator. Each test fails when the commit of its fix alone is reverted. Times are virtual.

| Symptom | Fix | Regression test in `ProgressTest` | Without the fix |
|---|---|---|---|
| A journal stops resending fragments once a record has committed before its retry loop woke up. In seeded runs a posted callback always precedes a later disk completion; the test reverses that with `set_post_delay`. | ae82174 | `LateFragmentIsResentAfterACommitPrecededTheRetryLoop` | The write waits for its late fragment. |
| Two standbys preempt each other while one disk takes 600 ms. | 5ab4011 | `TwoStandbysTakeOverDespiteASlowDisk` | No takeover in 30 s, against 0.76 s if that disk is offline and 4.3 s if it is in sync. |
| Recovery waits for the whole journal scan of a disk that takes 850 ms. | bea7b07 | `RecoveryStopsWaitingForASlowJournalScan` | 21.3 s, against 6.3 s. |
| Queued writes reach the I/O timeout while their volume still commits. | 3949668 | `OverloadedWritesOutlastTheIoTimeoutWithoutErrors` | Writes fail with a timeout. |

## Mistakes in the simulator and its tests

- The flapping-disk test expected the member to return to sync. With the rebuild capped at 512 KiB/s, each outage dirtied more
  rows than the catch-up cleared. A shorter reconnect backoff was a wrong guess and was reverted. The test now requires the
  cursor to reach the end without moving back, and the set to become healthy afterwards.
- The full-journal test overwrote the same blocks, so superseded records were trimmed and the journal never filled.
- The controller notices the reset of an idle connection only when it uses it. The fault injector had stopped counting that
  disk as lost and killed another. It now also counts every member that the status shows out of sync.
- A volume handle of an earlier term answers `kAborted`, as specified. The tenant now opens the volume again, like a client.
- A connection attempt that a partition had held reached a disk after the disk had moved to another address.
- The simulated operator left a dead member alone while a copy of it was running. Rows with media errors wait for that member,
  so the operator now replaces it again after 2 s. The engine could instead promote the copy; it does not.
- When the engine began to extend a write's timeout while its volume commits other writes, about 1 seed in 1,200 exceeded the
  fixed bound of 10/9 of the I/O timeout. The check now starts the timeout no earlier than half a timeout before the volume's
  last commit, which is the engine's rule. Without commits the bound is unchanged.

## After the change of threads and requests

Seeds 1-100000 at `dd2deb0`: five failed, all with an error that P4 does not allow, and none with wrong data.

| Seeds | Cause | Outcome |
|---|---|---|
| 92445 | A slow disk timed out, reconnected at once and had its lag reset, again and again. It was never left out, and the tails stood still | Fixed in `a33dc31`. Reading the trace also showed that a scattered request hid a slow disk's progress, so that its round was repeated forever |
| 55894, 87995, 88975 | A standby's takeover failed after it had promised a term on one disk. The working controller read that promise when the disk returned, and stepped down as M4 demands | **Not fixed.** It costs one failover. Ignoring a promise that reached fewer than k disks would change M4 and M5 |
| 39840 | A standby took over from a controller that had lost more than p members; the request was aborted | **Not fixed**, and probably correct |

At `a33dc31` the same seeds had three failures: 39840, 55894 and 88975. The check is unchanged. It sees a step-down only if a request falls into the 10 ms before its next poll, so such failovers are
more frequent than these seeds suggest. All three were fixed later ([needless-failovers.md](needless-failovers.md)).

A review found a wrong answer that no seed had: a deleted volume's extent became free while its rows were still in the overlay, so
with a lagging intent thread the next volume read them. `dd7d04d` fixes it, and the mutation `V2-overlay` restores it.

## Rebuilds that restarted without a cause

A run passed as long as the set became healthy, however much progress it lost on the way. Campaign 9615 showed one such restart
([history-checker.md](history-checker.md#the-check-of-1d3f5c6)), and reading that code, then a review, found more. None lost data.

| Bug | Fix |
|---|---|
| An empty disk at a slot's address was claimed after one search for the slot's own disk | `c49ab6b`: the search lasts an absence timeout |
| A copy older than `spare_timeout` was cancelled at the first disconnect of its target | `c49ab6b` |
| A spare cancelled a running copy whose source had died, or displaced a disk that had returned meanwhile | `064922f` |
| Outages, pauses and offline time counted as absence; `spare_timeout = 0` cancelled every copy | `064922f` |
| A current disk that took its older copy's address during the search was overwritten; an offline command was undone | `048e64a` |

`d8891a8` adds the absence check and a fault that interrupts a long copy. The cost of leaving a copy alone: if its source is dead and
media errors stall it, the operator has to repeat `disk replace`.

## A disk that fails every session

Every session restarted `spare_timeout`. A disk that is full, or whose writes time out, reconnects within about a second, so it
never got a spare and a copy onto it was never cancelled. The set stayed degraded next to an unused spare.

| Option | Result |
|---|---|
| Every session restarts the timeout | The bug (mutation `P5-failing`) |
| Only being in sync restarts it | A flapping disk loses a rebuild or catch-up that is advancing (`P5-progress`, `P5-catch-up`) |
| Any repaired row restarts it | Not built: a full disk accepts its allocated rows in every session. In seed 7389 its dirty bytes fall within a session and grow overall |
| **Net progress restarts it, and so do the first two failed sessions** | Chosen. Progress is a cursor that advanced, or fewer dirty rows than when the timeout last started |

No session fails while progress is impossible: the rebuild is paused, more than p members are lost, or the disk has every row.
The first version tested "in sync" for the last case. It cancelled a complete copy whose target flapped while the switch waited for
other members (`P5-complete`).

The absence check needed the same exception. Without it, 5 of the seeds 1-8000 failed (516, 699, 4272, 6682, 7389), each with a
spare for a disk whose sessions had ended with "no space". The check does not observe dirty rows, so it would accept a spare for a
flapping disk that is catching up; only a directed test covers that.

The independent check then found that the rule exposed an older defect. While the rate limited the windows, one pipeline took every
turn of the pacer: of two rebuilds, one stayed at 32 KiB until the other had finished. A starved replacement that restarted three times
lost its rebuild to a spare (`P5-starvation`). Serving the callers in order was not enough, and failed two existing tests: with
windows as far apart as the sessions are long, a flapping disk's turns went to its ended sessions. An ended session now gives up its
turn, and a session counts only from its first window. Random runs could not see this, because the
absence check has the engine's exception.

`SpareReplacesAFullDisk` then failed, because its disk was not full. The simulated disk stored a part of each refused write, so a window
succeeded at about its third attempt and the cursor reached the end. The test had passed only when the timeout expired first. Its disk now stores nothing of a
refused write; its assertions and the random runs' disks are unchanged. That trace also showed catch-up behind a stuck cursor restarting the
timeout whenever the dirty rows happened to fall, so catch-up now counts only after the rebuild.

Known limits, from reading the code:

- A spare is activated only between two sessions. After a session of more than four `absence_timeout`s the disk reconnects at
  once, so a disk that always fails that late will rarely get one.
- A flapping target whose cursor waits at a row with media errors for a dead member counts as failing.

## Mutations

27 of the first 30 mutations were detected. The other three were faults of the tests or of the mutation:

- J4: the admission floor is backed by a placement floor, so the mutation has to remove both.
- J7: the replacement had no checkpoint yet when the test crashed the controller, so recovery never started.
- M3: the test wrote full rows, which stay decodable from memory.

The R1 mutation stopped being detected when full windows got a streamed path with its own write. Each path now has a mutation.

The A2 mutation stopped being detected by the 32 fixed seeds, whose runs change with the engine. It now has a directed test.
A3 and R2-window still rely on the fixed seeds.

Once a session could fail only after its first window, four mutations went undetected. `P5-paused`, `P5-survivors` and `P5-complete` now remove that guard
too, and `P5-starvation` has a test of its own. The copy in the test for `P5-survivors` had a working source, and had stood still only because it was starved.
A second test removes the source.

Counting a session only from its first window was a wrong guess: a full disk's sessions could all end before their turn, and a reset no longer
covered the running session ([history-checker.md](history-checker.md#the-check-of-07aa809)). Every session counts from its start again. It is exempt only if
its connection was lost before its first window, and not if the disk refused a request or timed out.
The error code could not tell these apart, because a checkpoint's timeout and a block device's `EIO` are `kUnavailable` too (`P5-refusal`). The connection
itself is now asked. `P5-paused` and `P5-survivors` remove one guard again; `P5-complete` still removes two, so no test isolates its guard.
