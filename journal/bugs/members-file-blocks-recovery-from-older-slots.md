# The members file blocks a recovery from the older superblock slots (open)

**Found by** a model that read the code, and reproduced in the simulator.

**Symptom.** Both copies of every disk's newest superblock slot are unreadable. The controller reports "another copy of the set", and
`ecvol recover --accept-data-loss` does not end the outage.

**Cause.** `NAME.members.json` records the checkpoint in the unreadable slots. `Standby::check_for_older_copy` refuses the older slots before the takeover
reaches the error that the operator can accept.

**Workaround.** Stop the controller, delete `NAME.members.json`, start the controller and repeat the command.

**Test.** `UnreadableMetadataTest.AcceptedLossOfTheNewestSuperblockSlotsOverridesTheKnownCheckpoint`, an expected failure. It also requires that the set serves
after the workaround. It covers only a set that was stopped cleanly.
