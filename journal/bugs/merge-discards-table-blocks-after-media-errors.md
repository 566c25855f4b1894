# A merge gives table blocks up although their media errors have ended

**Found by** fresh simulator seeds, and reproduced on the programs by an independent tester (a model).

**How it showed.** After transient media errors on more than p members, blocks stayed bad although no byte had changed.

**Cause.** The merge waited only for reconnecting members. It read a row whose marks were outdated, found it undecodable, and replaced its entries by the lost entry.

**Fix (K7).** It also waits while the row has marked blocks, which a window reads again meanwhile. That wait had a deadline, which [a later fix](rebuilt-rows-stay-bad-without-their-checksums.md) removed.

**Cost.** The merge pauses during that wait.

**Tests.** `MarkedTableRowTest.*`.
