# `recover` after `volume flatten` turned a clone's old data into zeros

**Found by** an independent test by a model.

**Symptom.** A crash followed a flatten, and one of its journal records was lost beyond p. After `recover`, 256 blocks that no client had written read as zeros, and health was OK.

**Cause.** The catalog dropped the template as soon as the copies were acknowledged. A copy that is undone leaves a block of zeros, which had stood for the template's block.

**Fix (V15).** The template is dropped after the copies are destaged and a checkpoint has committed those tails.
The first fix used the wait of `volume freeze`, which needs an idle volume. An independent test showed that a flatten under load then never ended.

**Tests.** `FlattenTest.NeedsNoJournalRecordOfItsCopiesAfterwards` and `EndsWhileTheTenantKeepsWritesInFlight`.
