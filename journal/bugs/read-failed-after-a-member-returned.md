# A read failed although its row had just become decodable

**Finder.** `ecvol-simulate`, run by a model, with further disk interruptions during media errors.

**Symptom.** A read got `DATA_LOSS` 7 ms after the last member that its row needed had returned. The media errors had ended 0.7 s earlier. The block became readable later.

**Cause.** A reader of a bad block waited for a window only if the row had a repair mark. The unreadable blocks had been verified by their checksums during the outage, which removed those marks.

**Fix.** A reader also waits if the row is intact, that is, if nobody has discarded its bad blocks (A10).

**Cost.** A read of a block that stays unverifiable fails after one window, and no longer at once. Not measured.

**Test.** `DamagedRowRequestTest.ReadSucceedsAsSoonAsTheLastMemberHasReturned`.
