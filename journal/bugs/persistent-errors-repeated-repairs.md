# Media errors that survive a write caused two endless loops

**Finder.** An independent tester (a model) of the held writes and repairs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without checksums, `bad-block discard` repeated its first 530 rows without end. | [Its limit](state-log-overflow-made-losses-final.md) also counted rows that were discarded already, and each part started at the same row. | Only intact rows count, and the next part starts at the first window that may have left a row out. | `WidenedMarkTest.DiscardEndsAlthough*` |
| Three members each got hundreds of media errors a second, and the set stayed `rebuilding`. | The repair of an undecodable, unused row of the checksum table writes one member. The next member's repair read that block and marked it again. | Such a repair first waits for twice `io_timeout`. | `PersistentMediaErrorTest.*` |

**Cost.** Those unused rows are repaired 9 s later. While their errors last, the set is briefly `rebuilding` at that interval.
