# `--force` overwrote a running set's spare or waiting replacement

**Found by** independent testers (models) of the membership, the operator's procedures and the recovery.

| Symptom | Cause | Fix |
|---|---|---|
| The spare of a set with a long lease was overwritten. | A spare is written five times in its set's lease, and was watched for the other program's lease. | From format version 4, its superblock states the lease. |
| A replacement that waited for the incoming slot was overwritten, and `examine` called it retired. | Only the checkpoint's slots were searched. | The alternates and the outgoing disk of a switch count too, and `examine` has the role `alternate`. |
| With a lease above 30 s, `--force` on the spare of a stopped set exited with 1 while the controller was still watching it. | The command line gave up after 30 s. | Its default timeout with `--force` covers the longest watch. |

A set may still overwrite its own former disk with `--force`, unless a damaged row needs it.

**Cost.** `--force` watches the spare of a stopped set for that set's lease, and other changes of disks wait meanwhile.

**Tests.** `SpareUseTest.FormatRefusesTheSpareOfASetWithALongLease`, `test_force_waits_for_the_long_lease_of_another_set` and `ReplacedDiskTest.WaitingReplacementIsNeitherRetiredNorOverwritten`.
