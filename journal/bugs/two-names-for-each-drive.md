# Two names for each drive kept a set from starting

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** The set was formatted with kernel names, and `disks` matched two links of each drive. No member was found.

**Cause.** Of two disks with one superblock, only the one at the recorded address is used. The proof that a listed name is an alias of the
recorded one ran only for disks that were used.

**Fix.** The proof also runs for duplicates. If the recorded names are gone, names with one serial number and one nonce count as one drive.

**Cost.** None.

**Tests.** `SetBindingTest.Two*`.
