# A copy's switch stopped a serving set for one slow bad sector

**Found by** an independent tester (a model) of the local drives.

**Symptom.** In a 4+2 set with two dead drives, reads of the first block of a copy's source or target failed after 1.5 s. The switch never ended, all writes failed, and only `adopt` helped.

**Cause.** With k − 1 other members, the switch ends both sessions and commits only if both disks can be opened again (M15). Nothing checked that beforehand.

**Fix.** In that case the superblocks of both disks are read first. While that fails, the source keeps serving, and the event `switch_postponed` names the disk.

**Cost.** One probe before such a switch. It does not cover a disk that fails after the probe, which the runbook describes as an interrupted switch.

**Test.** `DiskSwitchTest.SwitchWaitsForAnUnreadableSuperblockWhilePOthersAreDead`.
