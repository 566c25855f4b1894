# A trim above 32 MiB is not atomic

**Found** as a documented limit of version 3.0.0, by a review (a model) against the brief.

**How it showed.** After a crash during a long trim or write-zeroes, a part of the range was zero and the rest old.

**Cause.** The request was split into the blocks before its whole extents, those extents, and the blocks after them. Only each part was atomic.

**Fix.** All whole blocks of a long request are one trim, which the catalog commits (V8), also if they contain no whole extent. The random runs now require that.

**Fix for the partial blocks.** The catalog stores such a trim as prepared, one record zeroes both partial blocks, and the catalog then commits or drops the trim.
A takeover decides a prepared trim by reading those blocks. Committing first was rejected: a partial block that is unreadable afterwards would hold the range for good, or break the trim.

**Three later holes**, which a review (a model) found and the simulator showed:

| Hole | Fix |
|---|---|
| A takeover dropped a prepared trim whose partial block was unreadable. That block later returned zeroed, beside old whole blocks. | A trim reads its partial blocks before it is prepared. If one is unreadable after a crash, and the other is not old, requests to the range fail until it returns or the operator discards it. |
| A long trim ran in parts if the volume table was full. | Only trims may use the last 64 bytes of a table block, and a long trim waits for those of other volumes. It fails with `ENOSPC` if it gets no space for 3.4 s, as in a table that an earlier release has filled. |
| It also ran in parts while the catalog was damaged. | It is refused. |

Holding the partial blocks in the journal until the catalog's decision was rejected: the held tail could deny the catalog its space, and a damaged catalog would hold it without a bound.

**A corrupt partial block** counted as given up once its row's codeword was not intact, and could return with old bytes beside the committed trim.
The trim now also waits while the row has a repair mark. That alone failed when a full state log omitted those marks, so it waits too until a discard has replaced the block's checksum entry.
A row without entries is judged by its marks alone, which no test covers.

**One unreadable block failed the whole range**, and every slow write of the volume. A prepared trim now stores the XOR of its partial blocks' old checksum entries.
A takeover compares that with the current entries, and needs neither block. The trim still waits if an entry is unknown too, because nothing then records the outcome.
It blocks only requests to its range and further trims that need the catalog.

**Without the entries, the whole range still failed.** A takeover now commits such a trim, because nothing has read its range, and zeroes each partial block when it returns.
The catalog has two further states for that, before and after the whole blocks are zeroed. Until the block returns or is discarded, the volume's one stored trim stays taken, so further long trims wait as before.
So do new snapshots, which would keep the old partial block beside the zeroed ones.

Committing every prepared trim at a takeover would delete the entries and the decision. It was rejected, because any unreadable partial block would then hold those trims and snapshots, and not only one without a checksum.

**Cost.** A long trim inside one extent takes two changes of the catalog more, and one with partial blocks a further one, during which reads of its range wait.
Later writes to a long trim's range wait for all of it. None of this is measured.

**Tests.** `LongTrimTest.*`. `WithWholeExtentsIsAtomic`, `InsideOneExtentIsAtomic` and `WithPartialBlocksIsAtomic` failed before their fixes. `UndecidedTrimTest.WholeBlocksAreReadable`, `IsAtomicWithAFullVolumeTable` and `IsRefusedWhileTheCatalogIsDamaged` did too.
`FlippedRowTrimTest` and `ZeroedRowTrimTest` read half of a trim without the condition on repair marks, and `OmittedMarkTrimTest` without that on the entry.
`CheckedTrimTest` has the entries, and `RecommittedTrimTest` crashes while the whole blocks are zeroed. `FailsNoSlowWriteOutsideItsRange` failed before its fix.
The random runs require every trim to be atomic.
