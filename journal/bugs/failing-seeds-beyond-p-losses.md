# Open: random runs that fail with more than p faulty members

**Finder.** `ecvol-simulate`, run by a model. No run showed a wrong answer, wrong parity or a crash before its violation, which ends a run before its read-back. The goal of 50,000 seeds without a failure is not met.
A change to the engine redraws the runs, so a seed holds only for its build.

| Build | Seeds | Failed |
|---|---|---|
| Up to 46aba09 | 7,579 | 15 |
| b6e5fa2 | 6,451 | 7 |
| Just before 48e4736: the merge keeps unreadable table blocks, and the simulated operator discards less | 6,079 | 6 |
| Just before 1746b52 | 1,617 | 5 |
| Just before def5098 | 6,536 | 14 |

| Seeds | Violation | What the traces suggest | State |
|---|---|---|---|
| 40001186, 40001326, 40001947, 40002191, 40005058 | Whole rows become bad, or the catalog is unreadable, after media errors have ended. | The merge gave table blocks up on a timer. | Fixed |
| 42002577, 42002799 | A block is bad without an injected media error. | [A held read counted as one](held-request-counts-as-a-media-error.md). | Fixed if the disk also holds a write |
| 42001494 | The last start lacks a checksum of the catalog. | The simulator stopped the set before a lost table row was recomputed. | The injector now waits |
| 43000447 and 15 more of the last two builds | The overwrite of a bad block gets `UNAVAILABLE` although few writes are held. | [An admitted block was counted after its destage](destaged-blocks-stayed-in-the-budget.md). | Fixed |
| 44004143 | The set waits for the operator after transient media errors. | The checksum log was given up without consent during a takeover. [A directed test shows such a loss](upgraded-set-discards-its-checksum-log.md). | That cause is fixed |
| 42005558 | A block is briefly listed as bad after a power loss, with only p members lost. | A replay invalidated the parity of a row whose missing block was in the journal, and a window came before the destage. | Open |
| 42003361 | A read gets `DATA_LOSS` 0.5 s after transient media errors. | Probably a window met the row before its table block had been read again. | Open |
| 40002324, 42000495, 44001207, 44003704 | A request outlasts the reply bound, by up to 0.14 s, and in the last seed by 5 s until a discard. | Not traced to a cause. | Open |
| 40001683 | A spare stays unused. | Two controllers deposed each other while a consent was pending. | Not seen again |

**Test.** The open kinds have none.
