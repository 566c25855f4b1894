# A home write that a damaged row needs stops all writes

**Found by** a code review (a model) of the rule A12, which introduced it, and shown in the simulator.

**How it showed.** A member died between a row's intent and its home write, while other blocks of the row were found unreadable. Once the journal was full, writes got no reply.

**Cause.** The write may not be omitted, so it holds the tail. With at most p members lost, no request counted as blocked.

**Fix.** Such a member now makes the waiting writes fail within the bound. The event `journal_held` names it and the ways out.

**What remains.** Writes to intact rows fail until the row is readable again, or the member returns or is replaced. Moving the block back into its lane's cache, where it would be rejournaled,
should avoid that. It was not built.

**Tests.** `HeldHomeWriteTest.*`. `IntactRowsStayWritable` is the expected failure.
