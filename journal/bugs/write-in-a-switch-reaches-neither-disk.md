# A write during the switch back to a former disk can reach neither disk (open)

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** A former disk returned under writes, and p other members died within 0.5 s. After a restart the checksums stayed `loading`, and no consent was requested.
`disk replace --accept-data-loss` of the dead members ended the outage, with bad blocks.

**Cause.** The replacement gets no writes between the switch and the resumption of its copy, and the former disk omits those to its dirty rows. The member counts as lost until
it has caught up, so p further losses exceed P7. By the code, the loader of the checksum log waits for the dead members because their blocks are valid. No test covers that wait.

**Attempt.** [The reverted fix for an outage](returned-disk-lost-rows-in-an-outage.md) kept such blocks in the overlay, but only if the members had died before the write was settled.
Keeping them always would hold the journal tails for the whole catch-up. A full fix has to write to both disks throughout the switch, and was not tried.

By the code, that fix also leaves this case: the replacement still had the old parity at a crash, the replay has written the new data, and a second crash precedes the catch-up. It was not reproduced.

**Test.** `OtherDiskReplayTest.WriteDuringTheSwitchReachesOneOfTheDisks` is an expected failure.
