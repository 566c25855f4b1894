# A trim above 32 MiB is not atomic

**Found** as a documented limit of version 3.0.0, by a review (a model) against the brief.

**How it showed.** After a crash during a long trim or write-zeroes, a part of the range was zero and the rest old.

**Cause.** The request was split into the blocks before its whole extents, those extents, and the blocks after them. Only each part was atomic.

**Fix.** All whole blocks of a long request are one trim, which the catalog commits (V8), also if they contain no whole extent. The random runs now require that.

**Fix for the partial blocks.** The catalog stores such a trim as prepared, one record zeroes both partial blocks, and the catalog then commits or drops the trim.
A takeover decides a prepared trim by reading those blocks. Committing first was rejected: a partial block that is unreadable afterwards would hold the range for good, or break the trim.

**What remains.** A long trim runs in parts while the catalog is damaged or the volume table is full. A takeover drops a prepared trim whose partial block is unreadable. If that block had been
zeroed, destaged and trimmed from the journal before the catalog's next change, and returns later, the unacknowledged trim shows in its partial blocks only. No test has reached that.

**Cost.** A long trim inside one extent takes two changes of the catalog more, and one with partial blocks a further one, during which reads of its range wait.
Later writes to a long trim's range wait for all of it. None of this is measured.

**Tests.** `LongTrimTest.*`. `WithWholeExtentsIsAtomic`, `InsideOneExtentIsAtomic` and `WithPartialBlocksIsAtomic` failed before their fixes. The random runs require every trim to be atomic.
