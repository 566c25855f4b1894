# A copy kept placeholders in unused rows of the checksum log

**Found by** an independent tester (a model) of the clients' histories.

**Symptom.** Three members of a 4+2 set had media errors in freed rows of the log while one of them was copied. On the healthy set, `ecvol check` then found 234 and 302 rows with wrong parity. No tenant data was affected.

**Cause.** An unused row gets placeholders without the operator. The copy stored them, and the members' unreadable blocks kept the old codeword. When those returned before their own repair, a window accepted the old codeword, and did not compare the copy.

**Fix.** A window that needs returned blocks for an unused row invalidates that row on the members' other disks.

**Cost.** The copy repeats those rows.

**Test.** `TableCopyTest.CopyKeepsNoPlaceholderOfARowWhoseBlocksReturn`. Without the fix, 22 rows have wrong parity.
