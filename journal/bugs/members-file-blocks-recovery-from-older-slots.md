# The members file blocked a recovery from the older superblock slots

**Found by** a model that read the code, and reproduced in the simulator.

**Symptom.** Both copies of every disk's newest superblock slot were unreadable. The controller reported "another copy of the set", and
`ecvol recover --accept-data-loss` did not end the outage.

**Cause.** `NAME.members.json` records the checkpoint in the unreadable slots. `Standby::check_for_older_copy` refused the older slots before the takeover
reached the error that the operator can accept.

**Fix (M7, M14).** If unreadable slots may hold the known checkpoint, the takeover asks for the consent. They cannot hold one of a term that the disks have not promised, or of another
copy's term. The new term's lineage then counts every checkpoint of the previous term as an ancestor, so that the other controller's file needs no change either.

**Cost.** After that consent, the lineage does not tell the set from a copy that has continued the previous term.

**Tests.** `*UnreadableSlotTest.*`, after a clean stop and after a crash.
