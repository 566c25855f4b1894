# A write during the switch back to a former disk reached neither disk

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** A former disk returned under writes, and p other members died within 0.5 s. After a restart the checksums stayed `loading`, and no cause was named.
`disk replace --accept-data-loss` of the dead members ended the outage, with bad blocks.

**Cause.** The replacement gets no writes between the switch and the resumption of its copy. The former disk omitted all writes until it had a session, and then those to its dirty rows.
The loader of the checksum log waited for the dead members, because their blocks were valid, and only a wait for a damaged row had a message.

**Fix.** While a member has another disk, a write to one of its dirty rows removes the mark and is stored like any other. The mark is removed under the row's lock or while the
disk has no session, so no window writes the block at the same time (A4). At a switch the home writer does that for the unsettled and the held writes, and no write is omitted
until the returning disk has connected or failed. The status names the row of the log and a member that it needs.

**Rejected.** Writing to both disks needs the incoming slot, which only one member can have. Keeping the blocks in the overlay until the catch-up has written them would hold the journal tails for all of it.

**Cost.** The journal tails wait for the returning disk's first session. A destage of a dirty row of such a member computes its parity too, by a reconstruct-write.
A row beyond the cursors of both disks is on neither, as in any rebuild.

**Tests.** `OtherDiskReplayTest.WriteDuringTheSwitchReachesOneOfTheDisks`, `OverlayTest.PendingParityStaysDirtyOnceALaterBatchHasOmittedIt` and `LogMemberWaitTest.*`.

**The same at the end of a copy.** An independent tester (a model) of the switches completed a copy whose source was out of sync. That source becomes no alternate, so the writes of the switch
were omitted on the complete target. A complete disk now also omits none until it has connected or failed. Test: `DiskSwitchTest.CompleteCopyMissesNoWriteWhileItsSourceIsOutOfSync`.
