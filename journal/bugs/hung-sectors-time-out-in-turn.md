# The hung sectors of a row time out one after the other

**Found by** an independent tester (a model) of the drives.

**How it showed.** With sectors that time out on three members of a 10+2 set, reads got their errors after up to 9.1 s. The bound is 5 s.

**Cause.** A hung read is repeated once, and takes 3 s in all to become a media error. The repetition makes its member look responsive, so the reader
asked a further member only after that error, and never counted as blocked meanwhile.

**Fix.** Once a disk has passed over a read of a row, the reader asks every other member, and counts as blocked if the row needs a hung read. The same reads now fail after 3.4 s.

In about half of the runs on the programs, the last reads still took 7 s, because a further read of their row stayed pending and was never classified as hung. Why is not established.
Beside a hung sector, a member with a request older than `absence_timeout` now counts as hung too.

**Cost.** A sector that its disk passes over and answers after more than three quarters of `io_timeout` fails a read that has no other source.

**Test.** `HungRowTest.EachReadGetsItsErrorInTime`, which failed in all four seeds before the fix. `StalledRowTest.*` covers the rule for pending reads.
On the programs, 7 of 11 runs missed the bound without it, and none of 6 with it.
