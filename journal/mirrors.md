# Every disk of a member is a live mirror

**Problem.** A member's further disks had three forms: the one incoming slot, which got writes; alternates, which only collected dirty rows; and a replacement that waited for the incoming slot.
Only windows, the replay and the loader of the checksum log read them, each with code of its own. There were two kinds of switch. Two known issues lost data through the gaps:
[a copy to unreadable sectors](bugs/copy-retires-the-only-readable-disk.md), after two failed fixes, and [writes after a failed switch](bugs/write-after-a-failed-switch-reaches-neither-disk.md).

**Decision.** Each further disk is a slot with a session, a cursor and marks, as md's `replacement` and OpenZFS's `replacing` vdev are. [Architecture](../docs/architecture.md#mirrors) has the rules.

## Options

| Question | Options | Choice |
|---|---|---|
| What a former disk is | A read-only source is smaller. But two disks that return after a minute would leave all rewritten rows without redundancy for hours. | A mirror that gets writes |
| Writes in flight at a switch | (a) Epochs that delay the mirror's session, as before. (b) A token for each disk, which its writes follow. (c) Each write names its slot's generation, and one with an old generation is sent to all disks of the member again. | (c). The generation existed, a repeated write is harmless, and the same rule covers a released disk. `try_omit` tests the generation under its lock, because the marks may have been exchanged. |
| When a returning disk becomes the primary | At once, as before, which kept about 30 tests unchanged; or after its catch-up | After its catch-up. A flapping disk then displaces nothing, so the trial checkpoint and the growing delay are gone. Tests that need an incomplete primary now take the replacement away for `absence_timeout`. |
| A write to a row that is dirty on the primary | It made the row valid, because an alternate never got it. That took a list of held blocks and of outdated parities, and had raced with the zeroing of free rows. | Deleted. A connected mirror gets the write, and with an absent one the member is lost for that row anyway. |
| The source of a finished copy | Always a mirror until the general rule releases it; or released in the switch if the rule allows that | Released in the switch, so a copy in a healthy set ends as it did |
| Number of mirrors | n + 1 fit the state log. A superblock of 28+4 with every list at its maximum was 66 bytes too long with 8. | 8. That superblock omits the mirrors' addresses. |

## What went wrong

- Without the validation of pending writes, a former disk could not catch up in an outage: its dirty row was *held* for a parity on a dead member, which could be left out only after that catch-up.
  A window now writes a held block to the mirror of a member that is out of sync, in an outage only. The primary keeps the old block for a replay.
- A window first preferred the primary's suspect block to a mirror's block that had had a media error. The suspect block of a replacement that was never written is readable and wrong, so the former disk was never asked.
- `adopt` first recorded the member as out of sync when it took a mirror for a dead primary. With p others out of sync that breaks M3, so it now reads the mirror's marks.
- A forced claim of a connected former disk has to release it first, because its next session would preempt the claim.
- Two directed tests failed only because the further slots redraw the simulator's random numbers. `discard_pending_writes` had not stopped a late write, and 4 of 200 seeds of an eviction test sent one Write Zeroes that outlasted the bound for a stuck request.

## Cost

A set without mirrors loads one more atomic mask for each published block and each part of a batch. While a dead former disk exists, each part of its member is also queued for that slot, which marks it dirty.
While a mirror is connected, rows with a changed block or a parity on its member have no witnesses, and its parity is not used for a read-modify-write.

## The check in the random runs

`mirror_faults.cc` takes the current blocks from the stored checkpoint and state log, and makes blocks unreadable until their rows have k members left. In the first 1,000 seeds it ran 263 times,
and 6,064 rows needed a mirror. All were readable, half of the time after a crash of the controller.
