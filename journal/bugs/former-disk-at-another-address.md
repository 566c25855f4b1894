# A former disk at another address could not restore bad blocks

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A rebuild finished with bad blocks, and the intact former disk was attached at another address. `disk online` refused it, and the health report advised the discard.

**Cause.** The command recorded the address only in a switch, which a member in sync does not make.

**Fix.** It records the address, and the walker verifies the bad rows again. The health report names the former disk before the discard. No address is searched automatically, because a copy need not be complete (M9).

**Test.** `ReplacedDiskTest.FormerDiskAtAnotherAddressRestoresBadBlocks`.
