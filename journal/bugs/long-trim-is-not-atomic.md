# A trim above 32 MiB is not atomic

**Found** as a documented limit of version 3.0.0, by a review (a model) against the brief.

**How it showed.** After a crash during a long trim or write-zeroes, a part of the range was zero and the rest old.

**Cause.** The request was split into the blocks before its whole extents, those extents, and the blocks after them. Only each part was atomic.

**Fix.** All whole blocks of a long request are one trim, which the catalog commits (V8), also if they contain no whole extent. The random runs now require that.

**What remains.** A long request that starts or ends inside a block zeroes those two fragments separately. A partial block has to be read, which may fail after
the trim has committed, and the catalog stores the range in blocks. `LongTrimTest.WithPartialBlocksIsAtomic` is the expected failure. A long trim also
runs in parts while the catalog is damaged or the volume table is full.

**Cost.** A long trim inside one extent takes two changes of the catalog more, and later writes to a long trim's range wait for all of it. Both are unmeasured.

**Tests.** `LongTrimTest.WithWholeExtentsIsAtomic` and `LongTrimTest.InsideOneExtentIsAtomic`. Both failed before the fix.
