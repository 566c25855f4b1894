# A restart during a former disk's catch-up needed consent, if p members had died under writes

**Finder.** An independent tester (a model) of the clients' record.

**Symptom.** A disk was replaced, p other disks died while a client wrote, and the first disk returned. After a restart, the set waited for `recover --accept-data-loss`, although all other disks were intact.

**Cause.** The member's untrimmed fragments were on the replacement, and the tails cannot pass them in that outage. Recovery scanned only the members, and counted p + 1 that might hide a record.

**Fix (J7).** When the replacement continues as a copy, its slot records whether it holds all the fragments that the member lacks. A further change of the member's disk clears that.
Recovery scans such a disk if fewer than k members are complete.

**Open.** The takeover still waits if the replacement has not become a copy yet, because only slots have sessions, or if it had lost fragments itself.
An independent tester (a model) of this fix showed that a copy of another member prolongs the first case for the whole catch-up. Its volume was intact after `recover`.
After a crash at `disk_restored`, `recover` failed too, and the set was still unavailable 20 s later. `UnscannedDiskJournalTest.*` are the expected failures for these two waits.

A crash within about 100 ms of `copy_finished` also needed `recover`, four times. By reading, the member keeps `has_lost_fragments` until the tails pass, and the previous disk has left its slot.
Four runs before this fix did not show it, so a regression is not excluded. It has no test: 13 simulated crashes up to 20 ms after that event, on an idle set, did not repeat it.

**Cost.** One more scan, in a recovery that would otherwise wait.

**Tests.** `OtherDiskJournalTest.*`. `ReplacementSuppliesTheFragments` failed without the fix.
