# An intent that is lost unnoticed leaves wrong parity

**Found by** an independent tester (a model) of the clients' history.

**How it showed.** The controller crashed after a row's parities were written and before its data. Two members with the intent were absent at the restart, and its third fragment had a flipped bit.
The set became healthy with a mismatched row, and one later disk loss cost a block that nobody had written.

**Cause.** Home writes begin before anything proves the intent's commit, so recovery took the intent for torn. The replayed block's read-modify-write then added its difference to the parities a second time.

| Option | Verdict |
|---|---|
| A spare fragment for intents | It only raises the number of faults by one, and costs every destage. Not built. |
| Home writes wait for a checkpoint that proves the intent | Every batch would settle a checkpoint later. Not built. |
| A reconstruct-write for each row that a recovery leaves in the cache | Chosen. It needs neither the intent nor the old parity. |

**Fix (J18).** Such a row stays in the journal until its other data can be read, and then gets parity from the data alone.

**What remains.** Until then, the row's parities may not decode an absent block, which reads as an error.
Writes to rows with more than p unreadable blocks stay in the journal after a crash, up to 3,747 in one run, where a read-modify-write used to miss the damage. That is rule A11 and no fault:
at home they would have no redundancy. `RecoveredHeldWriteTest.*` shows that they stay readable, stop no other write, and are destaged when the row returns or is discarded.

**Cost.** After a crash, the first destage of each cached row reads up to k - 1 blocks and journals its parity. That is unmeasured.

**Test.** `LostIntentTest.UnnoticedLossLeavesNoWrongParity`. It failed without the fix, and the tester's script passes with it.
