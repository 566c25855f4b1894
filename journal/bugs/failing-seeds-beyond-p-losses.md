# Open: random runs that fail with more than p faulty members

**Finder.** `ecvol-simulate`, run by a model. No run showed a wrong answer, wrong parity or a crash. Up to fe2c86c, a violation ended a run before its read-back. The goal of 50,000 seeds without a failure is not met.
A change to the engine redraws the runs, so a seed holds only for its build.

| Build | Seeds | Failed |
|---|---|---|
| Up to 46aba09 | 7,579 | 15 |
| b6e5fa2 | 6,451 | 7 |
| Just before 48e4736: the merge keeps unreadable table blocks, and the simulated operator discards less | 6,079 | 6 |
| Just before 1746b52 | 1,617 | 5 |
| Just before def5098 | 6,536 | 14 |
| From fe2c86c to just after fbc26fa | 8,840 | 3 |
| The same builds, with an uncommitted injector that exceeds p more often, in most runs together with interruptions and crashes | 11,628 | 12 |
| Just before e5ee374 | 6,280 | 0 |
| 3aed74f | 8,593 | 1 |
| 3aed74f, with that injector | 3,000 | 2 |
| 5ad7614, whose monitor excuses fewer errors | 10,789 | 3 |
| d66fa2e | 8,424 | 2 |
| 79bfeab, from seed 63000000 | 50,001 | 16 |
| 4dbee0c, from seed 64000000 | 13,991 | 2 |
| 894355b, from seed 70000000 | 40,274 | 3 |
| 45c8664, from seed 72000000 | 16,987 | 0 |
| f50a3d3, from seeds 73000000 and 74000000 | 12,396 | 0 |
| 5a280d4, from seed 75000000 | 26,544 | [5](five-random-runs.md) |

Of the 15 failures from fe2c86c to e5ee374, 12 reached the verification, and had intact data and parity. The other three were faults of the simulated operator.
At 79bfeab, 63001154 was a hang, and the other 15 were errors or late replies with intact data and parity. Both failures at 4dbee0c were late replies with intact data and parity.

| Seeds | Violation | What the traces suggest | State |
|---|---|---|---|
| 40001186, 40001326, 40001947, 40002191, 40005058 | Whole rows become bad, or the catalog is unreadable, after media errors have ended. | The merge gave table blocks up on a timer. | Fixed |
| 42002577, 42002799 | A block is bad without an injected media error. | [A held read counted as one](held-request-counts-as-a-media-error.md). | Fixed if the disk also holds a write |
| 42001494 | The last start lacks a checksum of the catalog. | The simulator stopped the set before a lost table row was recomputed. | The injector now waits |
| 43000447 and 15 more of the last two builds | The overwrite of a bad block gets `UNAVAILABLE` although few writes are held. | [An admitted block was counted after its destage](destaged-blocks-stayed-in-the-budget.md). | Fixed |
| 44004143 | The set waits for the operator after transient media errors. | The checksum log was given up without consent during a takeover. [A directed test shows such a loss](upgraded-set-discards-its-checksum-log.md). | That cause is fixed |
| 53004076 | A read gets `DATA_LOSS` just after an outage. | [It did not wait for a window](read-failed-after-a-member-returned.md). | Fixed |
| 53001019, 53003484, 54003037, 56000612 | A first write is late, by up to 4 s. | [It waited for the zeroing of an extent](first-write-waited-for-a-blocked-read.md). | Fixed |
| 54001223, 54001713, 56000133, 56000872 | A dead disk is not replaced, or an overwrite is too long. | The simulator did not know that a second former disk needs consent, or that a stripe can exceed a request. | The simulator is corrected |
| 53000979 | A request is late by 0.011 s. | [It waited behind a refused write](refused-write-expired-late.md). | Fixed |
| 57000011, 57001917, and by their messages 53001919, 53003874, 120002268, 120002448 | A request gets `DATA_LOSS` after media errors, while the set is unavailable. | [The read did not wait for the outage's end](bad-block-reported-without-evidence.md). | Fixed |
| 53002596 | The same during a takeover. | Perhaps the deposed controller of the same file. | Not reproduced, because its build is unknown |
| 42005558 | A block is briefly listed as bad after a power loss. | [Its newer content was in the journal](superseded-block-reported-as-lost.md). | Fixed |
| 42003361 | A read gets `DATA_LOSS` 0.5 s after transient media errors. | [Its table row had not been read again](bad-block-reported-without-evidence.md). | Fixed |
| 40002324, 44001207, 44003704 | A request outlasts the reply bound, in the last seed by 5 s. | The checksums were lost, and no extent was freed meanwhile, as in 53001019. | That cause is fixed |
| 42000495 | A write succeeds 0.13 s late. | Slow media errors held the destage while the backlog was high. | The build preceded 0005407, which fails such a write |
| 60000507 | The catalog stays damaged. | [A replay cleared its rows' intact marks](replay-made-a-loss-final.md). | Fixed |
| 61000779, after a841d85 | A read gets `UNAVAILABLE` from a deposed controller. | [That controller was paused during an outage](resumed-controller-fails-requests.md). | Fixed |
| 61006551, of the same build | A request is late by 0.03 s, and the data is intact. | A first write waited 0.335 s in an outage, which ended 3 ms before its expiry. It then waited for a disk that held some requests and answered others, while p members were lost, and succeeded. | [Open](late-replies-during-long-media-errors.md) |
| 61009370, of the same build | A write times out on the journal although the monitor expects service. The data is intact. | [A volume's creation timed out in a pause](resumed-controller-fails-requests.md). | Fixed |
| 63001154, of 79bfeab | The backlog never empties, and no extent is freed. | [The catalog's repair waited for itself](catalog-repair-waits-for-itself.md). | Fixed |
| 63029455, of 79bfeab | A write is late by 0.6 s. | [It waited for a slow trim](undestageable-zeros-delay-a-trim.md). | Fixed |
| 63029736, of 79bfeab | A first write fails at once. | [The only free extent had an undetermined row](undetermined-row-fails-an-allocation.md). | Fixed |
| 63022530, of 79bfeab | A write is aborted 0.007 s late by a clean stop. | It had waited in an outage, and then beside disks that held requests. It resembles 61006551, and is not traced further. | Open |
| 63007232, 63018634, of 79bfeab | A write fails beside one faulty disk. | [It waited for a block that it only compares](held-spare-block-fails-a-read.md). | Fixed |
| 62002034, 62004337, of d66fa2e | A request times out while a takeover loads the checksum log, although the monitor expects service. The data is intact. | The load was not slow. [The timeout expired while the controller was paused](resumed-controller-fails-requests.md). | Fixed |
| 64006380, of 4dbee0c | A write gets its error 0.017 s late. | A write of partial blocks had waited for 0.11 s beside bad blocks when, with p members lost, another disk began to hold some requests. The write then waited for the lease, and was not blocked until that disk lost its session 0.4 s later. | [Open](late-replies-during-long-media-errors.md), like 61006551 |
| 63011853, 63016412, 63020577, 63045258, of 79bfeab | A request or a command times out as a paused controller resumes. | [Its deadline included the pause](resumed-controller-fails-requests.md). | Fixed; they pass with that fix |
| 63019593, 63033438, of 79bfeab | A write fails at once, within a millisecond after a pause. | [An outage's state outlasted the pause](resumed-controller-fails-requests.md). | Fixed; they pass with that fix |
| 63038282, 63041694, of 79bfeab | The allocation of an extent fails early. | [The same as 63029736](undetermined-row-fails-an-allocation.md). | Fixed; they pass with that fix |
| 63007648, of 79bfeab | A request times out during a recovery. | [The controller had been paused in its previous term](resumed-controller-fails-requests.md). | Fixed |
| 63045821, of 79bfeab | A read succeeds 0.019 s late. | It waited for a spare block that hung, [just after its disk had answered late](late-answer-delays-a-hung-read.md). | Open |
| 64010892, of 4dbee0c | A write succeeds 0.106 s late, beside one slow disk of a healthy set. | It waited for the zeroing of a trimmed extent, and [the disk was left out late](earlier-slowness-delays-an-eviction.md). | Open |
| 70010361, of 894355b | A write succeeds 0.004 s late. | The journal was full for 0.6 s, under a load of first writes, while disks were interrupted in turn and then one died. The destage kept running. | An overload; see below |
| 70028759, of 894355b | The recomputation of the checksums never ends, so the run has no read-back. | [It waits for an undetermined row](undetermined-row-stops-the-recomputation.md). | Open |
| 70037247, of 894355b | Blocks become bad with only p faulty members, and the backlog never empties. | [A decoded block of the checksum log had a wrong term](decoded-log-block-has-a-wrong-term.md), so all checksums were lost. | Fixed; it passes with that fix |
| 40001683 | A spare stays unused. | Two controllers deposed each other while a consent was pending. | Not seen again |

**How the seeds of 79bfeab were attributed.** That build was run again with only the fixes 114b640, 8c34811 and 10d46cb applied. For the eight seeds that the table lists as passing with them,
the trace is identical up to the last millisecond before the violation, so the same run meets the fix.

**Seed 70010361.** P4 bounds no reply in an overload, but the monitor does. The monitor is unchanged, so such a run still fails.
