# A scrub reported success and left corrupt blocks

**Found by** one failure of `test_scrub_repairs_a_member_whose_whole_stripe_area_is_garbage`, which an independent test by a model traced with a slow `fdatasync`.

**Symptom.** `scrub start --wait` exited with 0, and `ecvol check` then found 1 to 80 mismatched rows. After the kill of a member it also counted about 5,950 repairs, of which under half were written.

**Cause.** A window takes a published block from the overlay, so damage between that block's home write and its trim stayed unread. The final wait ignored the marks of a disconnected member, and its deadline ended in success.

**Fix.** Each pass first waits until the overlay has no block that was published before it. Every block is then either read, or written after the scrub's start.
The final wait includes lost members. Its deadline counts from the last progress, and the repairs that remain then count as corrupt rows.

| Option | Outcome |
|---|---|
| Revisit the skipped rows | A row that is written all the time never leaves the overlay, and a crash would lose the list. |
| Let a window wait for its rows | It would hold its fence for two checkpoints. |
| End the pass when a member is lost during the final wait | Built first. Reading a slow disk's superblocks gets it left out, so the scrub repeated the journal without end (`ScrubOfAFailingMemberDelaysNoDestage`). |

The new timing also made `DiscardedTableRowTest.LaterTermDistrustsNoMember` fail. A scrub that resumed inside the checksum table blamed a member for two parities that an earlier term had written for placeholders.
`may_be_from_earlier_merge` recognized only data blocks, and now excuses a table row's parity in the same state.

**Cost.** A scrub of a loaded set starts about two checkpoint intervals later.

**Tests.** `ScrubResultTest.*`, of which all three fail without the fix.
