# The rejournaling of a held row undid an acknowledged write

**Found by** an independent tester (a model) of the clients' history. No release had it.

**Symptom.** A disk hung during a write to a row with media errors, and a client then overwrote that row. Reads returned the previous content, and the blocks were bad after the faults had ended.

**Cause.** The [rejournaling](held-home-write-stops-all-writes.md) copied the row from the overlay while a batch of the same row was committing its intent. The copy's intent came later, and superseded the newer blocks.
It held a batch lock, but those exclude only fences. Batches exclude each other through the cache, which the rejournaling bypasses.

**Fix.** A pass claims its rows, so that no new batch takes them, and copies them only after the running batches of those rows have ended. The other publisher outside the cache, for solved rows, is safe: no batch writes an undetermined row.

**Cost.** The destage of a held row waits for one pass.

**Test.** `HeldRowOverwriteTest.*`, which fails under the mutation `A12-exclusion`. The tester's script passes.
