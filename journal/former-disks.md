# The former disk of a replacement

**Problem.** Two drives of a 10+2 set were away for 65 s, spares took over, and the drives returned. They were refused, so a third failure during the
rebuild made the set unavailable with eleven original drives attached. Without spares it survived. A replacement of the wrong index could not be undone either.

| Option | Verdict |
|---|---|
| Every replacement is a copy, with p incoming slots | Nothing reads an incoming slot, so the whole rebuild would run degraded, without witnesses or omitted parity. Every rebuild would pay for a rare return. |
| A returning disk cancels the rebuild | A drive that fails again would restart the rebuild from row 0 |
| Reading from both disks of a member | Every reader and window would have to choose a slot for each row |
| The replaced disk only collects dirty rows, and the two disks change roles if it returns | **Chosen.** No I/O path changes, and the replacement goes on from its cursor as a copy. |

A rebuild now costs what an absence does: a bitmap of 234 MB and the [log traffic](long-absences.md) of its dirty rows.

**Moving marks.** The switch to an incomplete copy used to move at most 65,536 marks one by one, and lowered the cursor for the rest. A log entry that swaps two
sets would break the rule that a snapshot may mix states. So the log names sets by an index, and the checkpoint maps slots to indexes. A move changes only that map.

**Three hazards** came up in the design:

- A write that is queued for the member when a copy resumes reaches neither the target nor its dirty rows. A new copy starts at row 0 and so never had this gap.
  The target now stays disconnected, and collects dirty rows, until the earlier writes are settled. Without that wait, a directed test ends with 5 wrong rows of 164.
- A disk can now leave a member and return within one term. Its journal segments' serial numbers started again at 1, so a recovery would have skipped them behind older ones.
- A placeholder for a lost block changes a row's codeword without a write. Such a row becomes dirty on every alternate. That gives up a former disk's block
  where it might have restored the lost one, because in a row without checksums a mixture of two codewords would decode to wrong data.

A spare is not released when the original is in sync again, as it is in OpenZFS. A drive that was silent for a minute is suspect, and `disk cancel` keeps it.
