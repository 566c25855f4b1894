# The first computation of the checksums kept returned blocks bad

**Found by** an independent tester (a model) of drives and upgrades.

**Symptom.** A set of 1.0.0 was upgraded, and p members were rebuilt while a survivor had a media error. If the error ended after the conversion, p + 1 blocks of the row stayed bad until `bad-block discard`.

**Cause.** The conversion passed the row after a timer, and gave its unknown blocks the entry of a lost block. Such a row needs a spare block or a consent, whereas a row that has never had entries is believed with k blocks.

**Fix.** The conversion waits at a row without entries whose unreadable blocks would return without a spare block.

**Rejected.** Believing k blocks of any intact row with such entries. A row of version 2 gets the same entries if a CRC has refuted its decoded block, and nothing records the difference.

**Cost.** If the sector never returns, the later rows have only their parity as a check until `bad-block discard`. Health reports the bad blocks meanwhile.

**Test.** `*UncheckedConversionTest.*`.
