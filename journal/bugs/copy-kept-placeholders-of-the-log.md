# A copy or an absent member kept placeholders in unused rows of the checksum log

**Found by** an independent tester (a model) of the clients' histories. A run of the directed tests with the default layout of the table showed that the first fix was incomplete.

**Symptom.** Three members of a 4+2 set had media errors in freed rows of the log while one of them was copied. On the healthy set, `ecvol check` then found 234 and 302 rows with wrong parity. No tenant data was affected.

**Cause.** An unused row gets placeholders without the operator. Some disks stored them, and the members' unreadable blocks kept the old codeword. When those returned before their own repair, a window accepted the old codeword, and did not compare these disks:

1. The target of a copy.
2. A copy that became the member while the window was reading the former disk.
3. An absent member.

**Fix.** A window that needs returned blocks for an unused row invalidates that row on the members' other disks, and on the members that it has not read. Whenever a window invalidates other disks, it also marks the members that have switched disks since its start. That rule covers the discard and the restoration of tenant rows too, where no test provokes the race.

**Failed attempt.** The first fix covered only case 1. Its test had the table last, where the switch came long after the window.

**Cost.** Those disks get the rows again.

**Tests.** `TableCopyTest.CopyKeepsNoPlaceholderOfARowWhoseBlocksReturn` has 22 rows with wrong parity in case 1, and 2 in case 2. `UnusedTableRowTest.AbsentMemberKeepsNoPlaceholderOfARowWhoseBlocksReturn` has 1 or 2 in case 3.
